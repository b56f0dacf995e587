# Deletion needs a receipt

## Problem

An independent check destroyed runs with `transfer --prune` in six ways, each with exit status 0. The
common cause: the transfer decided from its own memory and from paths, and the manager believed it.

| Input | What was trusted |
|---|---|
| Two clusters, one destination | "No `run.json` yet", followed by a rename that replaces |
| A restart while the volume is unmounted | A flag in the process said whether the marker had to exist |
| The destination is emptied before the next run | An audit from hours before |
| EDQUOT at `close` | A read through the cache, while the file was still open |
| Two FUSE mounts of one directory | `st_dev` |
| `prune_blocks` for an earlier run | The manager's state has only the current run's blocks |

## Decisions

**The ledger holds the identities.** A file on the transfer's host would not survive a move to another
host. The ledger maps paths to identities, both as typed and without symbolic links: the first catches
a link that now points elsewhere, and the second an alias. Neither covers a host that mounts the volume
at another path, nor a run that an earlier release began to prune. A second rule does: pruning continues
only where the run's earlier blocks are.

The identity is recorded when the transfer starts, not with its first prune. Otherwise a transfer that
is killed in its first block leaves nothing to compare with. `--new-destination` excludes `--follow`, so
that it cannot stay in a service's command line.

**A claim is the rename of a directory.**

| Option | Why not |
|---|---|
| `O_EXCL` | A crash leaves an empty `run.json` that belongs to nobody |
| `link` | Many FUSE file systems have no hard links |
| `RENAME_NOREPLACE` | It needs support from the file system, which network ones often lack |

A rename onto a directory that is not empty fails under POSIX, and the transfer already renames
`records/`. The winner's text stays in `run.json.claim/`, and every contender publishes that text. The
claim is never removed, so no client has to trust its cached view that `run.json` is absent.

**The manager asks a ledger archive for the run's blocks.** Keeping every block of every unpruned run in
its checkpoint would make that grow without bound. The query does not wait for the archive to be
current, as other queries do: a full disk archives nothing until the prune has freed space. The manager,
and no longer the transfer, lowers `end_event` to the start of a batch that spans two blocks, so an API
client cannot get that wrong either. `force` waives the receipt, never the bounds.

**Retirement audits the records again, and opens every stream file.** My first version checked only the
records, since nothing else is deleted. But it then reported success for a run whose events had gone.
Reading 36 TB again at each destination would take one job longer than the run. So it compares each file's
index with its manifest, and reads the events only if the file is newer than that. This misses damage that
leaves the time unchanged. Sites that move pruned blocks to tape give `--allow-removed-files`.

**A result expires.** A block may be verified long before the block in front of it. It is verified again
if the size, time or device of a file has changed, or after 10 s plus the longest job. A fixed limit
would read most blocks twice at production size, where jobs finish minutes apart.

**Descriptors.** 123 streams, two destinations and four jobs held 984 output files open, and the
verification opened more. Raising the soft limit does nothing if the hard one is 1,024. A file is now
opened at its first 256 kB, and closed after each write once output files hold a quarter of the limit.
Always closing would be simpler, but makes a network client flush every 256 kB.

## Every path that deletes

| Path | Condition | Crash test |
|---|---|---|
| `transfer --prune --retire`, `copy --prune` | A receipt | `test_deletion.py` kills the process before each write, mkdir, rename, unlink and command |
| Event files of pruned blocks and runs; ledger files of retired runs | The record is committed; the summary is synced | `deletion_crash_test.cpp`: a kill and a power loss before each disk operation, with the other holders stopped |
| Losing batches; copies that were relocated away | The archived ledger names other holders | The same |
| Trigger records of retired runs | The record is committed | `record_remover_test.cpp` |

The review found that `copy --prune` had two of the transfer's faults: it ignored the result of `close`,
and two clusters could both find its directory empty. `--allow-lost-events` could replace a file that still held the
lost events, so it now keeps that file. The test of old data found that a run which ledger
version 2 had pruned could never be retired, nor any run after it: that checkpoint does not list it.

## Retired nodes with the only copies

A retired node is "down" in the ledger, which makes the other holder replace it. With both holders down,
nobody did. A retired node may now replace a holder that is down, after which the new holder replaces it
as usual. Two retired holders could each replace the other, so all nodes that are down share one
relocation term.

The alarm had come from the retired node itself, and a restart did not start it. Every node now counts,
from the ledger alone, the batches whose holders are both down. That costs a second pass over each
ledger file, only while two nodes are down.
