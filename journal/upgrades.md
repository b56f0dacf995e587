# Upgrades during a run

## The problem

Nodes refused any other build, and a node marked its disk with its own ledger version at its first start. So each fix needed all
2,000 hosts stopped at once, and had no way back. In a trial, a filter of one release did not rejoin a run of the previous one, and the status only said that it was
not reporting.

## Messages of two releases

| Option | Why not, or why |
|---|---|
| Ignore trailing bytes, and default missing ones | Only the last field of the outermost struct could be added, and a truncated message would decode |
| Tagged fields, as in Protocol Buffers | Rewrites every message, and adds work to each report on the manager's thread, to serve a few minutes a year |
| Pass the peer's version to each encode and decode | Roles encode one body for many peers, and decode in several places. Each would be a trap, and the roles would know of versions |
| **Convert in the transport** | The roles know one layout. Peers of one version pay one comparison a frame. The price is a list of the changed messages |

`Since<V, T>` makes the usual conversion one line, and serves stored structs as well. One number covers messages and files: separate numbers
would need a table of the allowed combinations. It continues the ledger's version, so the label of a disk kept its format.

## Who restarts a node

| Option | Why not, or why |
|---|---|
| The command asks each host's supervisor | It has no network port, and `talvik-node@` has no such supervisor |
| The node exits, and is started again | Costs `RestartSec` of the 0.3 s, needs a supervisor, and the new process does not know that it was asked for |
| **The node executes the installed program** | The same under every supervisor. The id of the restart passes through the environment, which makes the request idempotent |

The steps run in the active manager and not in the command, so that the API has them and a closed terminal stops nothing. The manager restarts itself too, so the
remaining nodes are in the ledger. The first design recorded only the start, and asked the nodes which had restarted. One filter of 1,500 that died after its
turn would then have blocked the next manager.

Every node runs the installed program with `--check-version` before any stops. Without that, a rollback after `finalize` would be noticed only by a
trial node that does not return, and for a readout that is dead time until an operator acts.

## What else had to survive

- A filter started each worker from the installed path, so after `apt install` an old filter would have run new workers. It now keeps a descriptor of the program.
- `/proc/self/exe` resolves symbolic links, so a deployment that switches a link would have restarted the old release. `AT_EXECFN` does not.
- An old supervisor would refuse the new release's keys at a reload. It now executes the installed program once all its nodes run it, which also proves that program.
- A readout's run lock lapsed during the exec. A supervisor that waits to stop, or the watchdog of a killed one, would then have ended the readouts and freed their buffers.

## Measurements

`bench/failures/measure_restarts.py`: the emulator, 16 sources, 15 filters of 8 slots, 1,096 Hz, default settings. The programs were built with -O1, and the 32 cores had
a load average of 120 to 150 from other work. No event was incomplete, and the audits were clean.

| Run | Dead time of three restarts of a readout | Upgrade | Rollback | Late events in those two |
|---|---|---|---|---|
| At normal priority | 0.096, 0.339, 0.131 s | 0.66 s | 0.68 s | 705, 476 |
| At raised priority | 0.189, 0.079, 0.100 s | 0.45 s | 0.59 s | 118, 389 |
| The same with 64 sources; the load average reached 360 | 0.110, 0.082, 0.120 s | 0.90 s | 0.37 s | 2,892, 113 |

The 0.339 s misses the limit of 0.3 s. With 64 sources, 2.6% of the events were late before any restart, and after two of the three restarts of a readout, events were late for over 2 s.
A run with 400 sources in 40 processes gave no figure: that host had 49% dead time, also while only filters restarted, and the run was ended early. Before the readouts kept their buffers and held the trigger, a restart of all nodes at 500 Hz with the generator made 86 events incomplete.

## What failed

- The status showed "trigger:0, readout:0, readout:1 and 11 more" where a list of ranges was meant. A new inline function had the name and signature of one in another library, and the linker took that one.
- Under `talvik-node@`, a readout's first process creates its own buffer, so the exec would have closed it. It now becomes an inherited descriptor before anything else is opened.
- The history check's hardware forgets a trigger record once it is read, against the manual's advice. In 6 of 6 seeds, the trigger's restart then lost the times of 3 to 44 events, as a
  crash does; no outcome was affected. The check now allows that for a planned restart too. A hold before the trigger's exit would close the gap, at the price of dead time for all hardware.

## Left open

The systemd units were not run; the tests start the nodes as they do. No test finds a layout that changes without a new version. The etcd leader is not restarted last, so there can be three elections.
The etcd supervisors do not learn the cluster version.
