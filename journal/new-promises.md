# The promises that were added after b35095bc

Three testers (models) who had written none of this code listed them from the manual at commit 20913eb0, and then attacked them. The entries in [bugs/](bugs/) and the open bugs' tests cite these ids.
Ids that are not defined here, such as F1, are those of the earlier promises.

## Core

Sources: S = docs/internals/scheduling.md, F = docs/reference/failures.md, C = docs/reference/configuration.md, N = docs/internals/network.md, T = docs/internals/storage.md, L = CHANGELOG.md.

| ID | Promise | Source |
|---|---|---|
| CP1 | Up to 50 filters of a rack share their slots. Free slots go to the oldest built events; the builder stores and reports them. | S (Slot pools) |
| CP2 | Another member replaces a failed dispatcher without an election. F1, F2, F4 and F5 hold with pools. | S (Slot pools; When a filter fails); F |
| CP3 | Pooling is off for a short selection, 128 slots or more, a slow link, little memory or a slow transfer. The manager logs `is_pooling`. | S (Slot pools) |
| CP4 | A slot pool does not stall behind a filter that cannot reach storage. | L (Other fixes) |
| CP5 | Hedges draw on a budget, a slow selection is not hedged, and the oldest undecided event may always be hedged. | S (When a filter fails) |
| CB1 | A readout's buffer outlives its process under a launcher or `talvik-node@`: a crash loses no buffered fragment, also during a compaction. | F (A restarted readout); L |
| CB2 | A crash loses only the plug-in's input, the triggers that fire until the trigger node notices it, and unsaved raw fragments. It costs the outage + 0.2 s of dead time, with recovery in 0.5 s. | F (A restarted readout; What a failure costs) |
| CB3 | The new process verifies each fragment before it serves it, and discards only a buffer of another run, size, largest fragment or set of sources. Recovery takes about 0.1 s for 3 million fragments. | F (A restarted readout) |
| CB4 | After SIGTERM a readout loses nothing, at 0.3 s of dead time. It exits early, with a warning, only if it cannot reach the trigger or still lacks a fragment after 1 s. | F (A restarted readout; What a failure costs) |
| CB5 | `talvik ctl restart` makes no event incomplete, and costs at most 0.3 s of dead time for one readout and 2 s for all nodes. | F (Planned restarts) |
| CO1 | An outage of all filters, storage nodes or control machines (or of etcd's majority) for up to `readout.outage_time` (30 s) costs no dead time and no incomplete event, unless it begins with full buffers. | F (Long outages; What a failure costs) |
| CO2 | New events are timely within 1 s of the return, and while the backlog drains with at least a tenth of the farm. A new manager continues the drain. | F (Long outages); S (After a stall) |
| CO3 | The readouts return the memory after the drain, leave a quarter of the host's or cgroup's memory, and do not grow for a slow farm or full storage. | F (Long outages) |
| CO4 | Without storage, or with one storage node, rejections still commit and only kept events take memory, up to 32,768 ranges. | F (Introduction; Long outages) |
| CO5 | The triggers stop unless storage has space for the whole backlog as incomplete events. | F (Long outages) |
| CS1 | Up to 256 sources share a process. Each keeps its plug-in instance, buffer, port, mask, alarms and entry in the missing sources. | C (Several sources in one process) |
| CS2 | A fragment fault affects only its source. Only a crash or a blocking call affects the others. | C (Several sources in one process) |
| CT1 | Above 1 GB/s, payload threads receive, verify and send payloads of 64 kB or more, up to half of the CPUs. Implied: every other promise still holds. | N (Payload threads) |
| CA1 | A batch has up to 2 MiB of kept events of one block, which wait at most 2 ms (reduced ones 30 ms). It wins or loses as a whole, and the other events are assigned again. | T (Batches); S (Reports) |
| CA2 | A filter offers at most 256 batches at a time, and a short pause of a storage node does not stall a run of many small kept events. | T (Batches); L (Other fixes) |
| CA3 | `slots` in `[[node]]` sets the slots of single filters. | C (Nodes) |

## Clients and connectors

Sources: SEL = docs/reference/selection.md, TRA = transfer.md, DAT = data-access.md, GUI = docs/guides/detector-and-selection.md.

| ID | Promise | Source |
|---|---|---|
| RS1 | An event that only reduced streams keep is rejected with the flag `reduced`; two storage nodes sync its record before the outcome commits | SEL Reduced streams |
| RS2 | A record has the trigger time, type, paths, and the sources and products of the event's streams | SEL Reduced streams |
| RS3 | An event that another stream keeps too, that fails, or that lacks an unmasked source is stored whole; the transfer gives each stream its part | SEL Reduced streams |
| RS4 | Readers, `dump` and `export` yield records once, in order; `replay` skips them; the column `reduced` is a part of `rejected` | SEL, DAT |
| HI1 | Histograms and path times are summed over the farm for each block; an event selected twice counts once; rejected events count | SEL Histograms |
| HI2 | A bin includes its lower edge; NaN goes to the overflow; contents are the sums of weights and of their squares | SEL Histograms |
| HI3 | Limits: 16,384 histograms, 2,097,152 bins, a million fills for each event; any finite weight | SEL Histograms |
| HI4 | Events are omitted only by the listed failures; the loss of one storage node or file omits none | SEL Histograms |
| HI5 | `events` counts the triggered events of the requested blocks; `is_complete` only if all are covered; `warnings` names failed nodes | DAT Histograms |
| HI6 | A block's histograms are complete about a second after its end; after retirement the destination has them | DAT Histograms |
| EN1 | One `end_block` and `end_run` for each block and run of which the instance selected an event | SEL The end of a block or run |
| AS1 | An asynchronous batch has events of one block; payloads stay valid until the event ends; up to 8,192 slots | SEL Asynchronous |
| AS2 | After a crash or timeout only the guilty event gets `selection_error`; up to three workers are lost | SEL Asynchronous |
| AS3 | A dropped `PendingEvent`, `fail` or an exception gives `selection_error`, never a rejection | SEL Asynchronous |
| PY1 | A script counts as the library: the menu has its SHA-256, and `replay --plugin` takes it | SEL Python |
| PY2 | A module beside the script can be imported only if `selection.files` lists it | SEL Python |
| PY3 | An exception or a return value flags the event; the log has the traceback; fragments are read-only | SEL Python, GUI |
| PB1 | A sample has only whole events of type 0; each block of a playback cycles through one original block; the selection sees the original run and block | SEL Playback |
| PB2 | Played data has a new run number, is marked in `talvik runs`, raises `playback`, and no block of it is good | SEL Playback |
| PB3 | A node with another `[playback]` table, or none, cannot join; `check` verifies the files | SEL Playback |
| CO1 | `compare` compares a playback with the played blocks of its original, both at the reference's rate | DAT Compare |
| CO2 | Its columns: fired, kept and unique rates, the data rate of the kept events' fragments, CPU time | DAT Compare |
| ZS1 | Compressed streams read like others; damage loses the events of one frame, as an error | TRA Compression |
| ZS2 | A manifest has each stream file's CRC32C and Adler-32; the audit and the transfer verify both | TRA Streams, CHANGELOG |
| XR1 | An upload gets its name only after the server reports the right Adler-32; the manifest is last | TRA XRootD |
| XR2 | Before each deletion, the transfer checks the server's identity and checksums again | TRA XRootD |
| XR3 | Only a killed transfer leaves `NAME.partial-ID`; `--run N` repairs a pruned run at the server | TRA XRootD |
| XR4 | A copy or mount of the server's run is readable, and passes the audit | TRA XRootD |
| XR5 | The rules of Destinations, Retirement and Failures hold for a server too: `--new-destination`; a failing destination gives an error, and a retry within 32 s | TRA |

## Operator's tools

Pages: dep = docs/guides/deployment.md, cmd = docs/reference/commands.md, fail = docs/reference/failures.md,
api = docs/reference/api.md, hosts = docs/reference/hosts.md.

| ID | Promise | Source |
|---|---|---|
| OP1 | `ctl restart` restarts healthy nodes during a run without the loss of an event, and makes no event incomplete | dep (Restart); fail (Planned restarts) |
| OP2 | Only readouts and the generator cost dead time: at most 0.3 s for one readout, and 2 s for an upgrade of every node | dep (Restart); fail (Planned restarts) |
| OP3 | Each named node first checks that the installed program starts, accepts the cluster file and supports the cluster version. If one check fails, nothing restarts | cmd (talvik ctl restart) |
| OP4 | Steps: a rack's filters but at most a tenth, drained; one storage domain after the others report two copies; one etcd member while all others vote; one manager while the others can take over, the active one last; the trigger; a trial readout; the other readouts, with the triggers held | cmd (talvik ctl restart) |
| OP5 | A step waits until its nodes are healthy and the events that fired meanwhile are decided. The command returns when they are healthy, and `--no-wait` once it is committed | cmd (talvik ctl, talvik ctl restart); dep (Restart) |
| OP6 | A restart survives a failover and the end of the command, `status` shows its wait and keeps its error, and `--cancel` ends it | cmd (talvik ctl restart); dep (Restart, Upgrade) |
| OP7 | A restart fails if a new process crashes or a step exceeds 3 min + `selection.create_timeout`. It then names the node and leaves the remaining nodes alone | cmd (talvik ctl restart); dep (Upgrade) |
| OP8 | A restart is refused during another, or if a named node is disconnected or silent for 3 s; `--force` leaves that node out | cmd (talvik ctl restart) |
| OP9 | A restarted node runs the installed program (package or symbolic link), keeps its process id and needs no supervisor. Under a supervisor it does not read edits of the cluster file | cmd (talvik ctl restart); dep (Restart) |
| OP10 | A supervisor executes the installed program once all its nodes run it, and keeps supervising them | cmd (talvik ctl restart) |
| OP11 | The next release can be installed and rolled out during a run. Running nodes keep the old program, and a crashed node returns with the new one | dep (Upgrade) |
| OP12 | Until `upgrade finalize`, data is stored in the ledger's version, and installing the previous package with `ctl restart all` rolls back | dep (Upgrade); cmd (Cluster versions) |
| OP13 | `finalize` is refused while a node runs the old release, while a node is absent (without `--force`), and if no format changes. Afterwards an old node is refused with `node_refused` | cmd (Cluster versions); dep (Upgrade) |
| OP14 | `status` lists the nodes of each build while builds differ or an upgrade is not finalized | cmd (Cluster versions) |
| OP15 | A reader reports the ledger of a newer build as such, not as damaged | CHANGELOG.md (Other fixes); dep (Upgrade) |
| OP16 | A readout's buffer outlives its process until the launcher ends or the unit is stopped, so a crash loses no buffered fragment | fail (A restarted readout); CHANGELOG.md |
| OP17 | A new readout process discards a buffer of another run or layout, verifies each fragment, and reports a bad one as `lost` | fail (A restarted readout) |
| OP18 | After SIGTERM a readout loses nothing: it holds the triggers until its successor has joined, and saves its raw fragments. If it cannot within 1 s, it warns | fail (A restarted readout) |
| OP19 | `read` may only read; `shift` runs the shift, also `restart`; `transfer` records transfers and deletes with a receipt, never with `force`; `admin` does everything. Any other command gets 403 | api (Security) |
| OP20 | `credentials token` derives a role's token from the admin's. `talvik` sends only the read token with a GET | api (Security) |
| OP21 | A bundle has only its roles' files, and suffices for the documented steps of such a host or user. A filter's bundle allows no command and no access to etcd | dep (Credentials, and the procedures); hosts (Credential files) |
| OP22 | A disk replaced or copied, a node added or retired, and `down` work as the guide says on hosts that have only their bundles | dep (Add, Retire, Replace); cmd (talvik up and talvik down) |
| OP23 | The audit warns of unmeasured time and of commits that `restore-log` lost, verifies each manifest's Adler-32, and does not warn of a stopped, retired storage node | CHANGELOG.md (Correctness, Other fixes) |
