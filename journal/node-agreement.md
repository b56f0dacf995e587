# Nodes that disagree

**Problem.** Each node reads its own copy of the cluster file, and the handshake compared only the
cluster's name. A readout with other fragment sizes, a trigger with another first event, or a filter
of another build all worked, while the run recorded the manager's configuration. Two storage nodes
on each other's disks started silently and failed a later audit. Two filters with one index replaced
each other's connections for ever. `tests/cluster/test_identity.py` reproduces each.

## What to compare

| option | verdict |
|---|---|
| A checksum of the whole file | Not built. Adding one filter or tuning one buffer would need a restart of 1,900 nodes, and the message could name no key |
| A hand-written list of struct members | Not built. A key that is added later is forgotten, which is the unsafe direction |
| The ledger holds the configuration, and nodes fetch it | Not built. A node needs its address, peers and buffer sizes before it can reach a manager. The menu does work this way, because it must change without a restart |
| **The parser records each resolved value; rules by key prefix say which roles share it** | A new key of `[trigger]` or `[fragments]` is shared unless someone exempts it. `500B`, `0.5kB` and an omitted default compare equal |

Rules are per pair of roles so that a new trigger rate does not restart 1,500 filters, each of which
may need a minute to load its selection. Every rule includes the managers, so one status lists every
refused node. Paths are compared by file name, because hosts may install a plug-in in different
directories.

A refused node does not exit. The side that refuses may be the wrong one: one manager with a stale
file would otherwise stop the whole cluster. That manager reaches under half of the nodes, so it
never takes over.

## Builds

Comparing only the wire version would allow a rolling upgrade during a run. But every change of
behaviour would then need a judgement on whether old and new nodes can mix, and no test runs two
builds together. The commit is compared instead. The price is that an upgrade happens between runs,
of which there are hundreds a year. Two builds with uncommitted changes on one commit are not told
apart.

## Two processes with one id

A node that listens has one address, which the listener checks and the kernel gives to one process.
A directory has a lock. That leaves filters, which have neither.

Refusing a newcomer while the old connection is open is wrong: after a power cut the old connection
stays open until TCP gives up, and the restarted filter would wait that long. Probing the old
connection would add a message and a timeout to every restart. So the newcomer is admitted at once,
and the listener remembers whom it replaced. A dead process never dials again. If the replaced one
does, both are alive, and the one with the earlier start time wins. All listeners compare the same
two numbers, so they agree even if the clocks do not. The cost is that the first filter loses its
connections once, which is the same as a restart.

The handshake grew from three messages to four. With three, the dialer's role saw a connection and
a disconnection on each refused attempt, and never learned why.

## Disks

A directory written by release 0.1.0 has no label, so the first start labels it for the node that is
configured there. A full disk must not keep a storage node from starting, because only a running
node can prune; it then starts without a label.
