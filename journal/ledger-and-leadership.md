# The ledger, and who writes it

**Problem.** Every event needs exactly one durable outcome, through the loss of any machine, and a
manager failover must fit into the 250 ms latency budget.

## Why etcd

Measured before the first commit, with 3 members and 500 commits of 4 kB per second:

| | commit p50 / p99.9 | failover after a kill, median / max |
|---|---|---|
| etcd 3.4.23, heartbeat 10 ms, election 50 ms | 1.6 / 6.7 ms | 57 / 86 ms |
| Debian's libraft 0.15 | 5.6 / 164 ms | 120 / 155 ms |

libraft reached 0.7 / 2.9 ms with two workarounds, but two commit-safety bugs were reproduced in it.
etcd alone lost 200 of 200 acknowledged entries when a member came back on an old disk, hence the
supervisor (`etcd-recovery.md`).

## Election through the log

Options: an etcd lease or election, heartbeats between the managers, or the log itself. A lease has
a granularity of seconds. Heartbeats between managers show that a process lives, not that it can
commit, and need a fence in the log anyway. So the only mechanism is a compare-and-swap on one head
register: a write fences, and the absence of writes starts a takeover.

A slow etcd does not cause takeovers: a standby's swap is based on a head that the active manager's
queued write replaces first. Heartbeats change the head but add no entry, or an idle cluster would
archive 50 entries a second on every storage node.

**Wrong guess: a fixed timeout is enough.** With 1,960 readouts on a loaded host, 63 epochs passed
in 15 s. Each takeover makes every node report again, which delayed the new manager beyond the
timeout. Two changes went in together, so neither has a figure of its own: the timeout doubles with
each further recent epoch, and a manager no longer resigns when most readouts are silent for 150 ms
(a loaded host does that), only after 1 s or when nothing at all is heard.

**Wrong guess: heartbeats and entries can share a timer.** With `commit_interval` above the 20 ms
heartbeat, each heartbeat restarted the interval and nothing was committed. The independent history
check found it; the simulator had not drawn such values.

## One entry in flight

Pipelined entries would need a speculative state beside the committed one. With one in flight, every
record is checked against the committed state alone. It costs one commit time of latency, 3 ms at
the median. The interval went from 5 to 10 ms and the standbys' polls from 10 to 20 ms because etcd's
cost is per request: its three members fell from 1.6 to 1.0 cores (the first figure includes their
start-up).

## Every storage node archives the whole ledger

The starting design sealed each luminosity block and wrote it to two storage nodes. That needs a
placement and a repair for ledger blocks, and a second channel that tells storage which batches won.
Streaming each entry to every storage node replaces all three: a node derives from the ledger alone
what it must publish, drop or fetch, whatever disk it starts on. A rejected event costs no bytes, and
a block about 60, so the ledger is about 0.01% of the stored events.

The price is that the manager's traffic grows with the number of storage nodes.

## Adoption instead of a restart

A new manager could reassign everything undecided. That repeats about 100 ms of work at full load,
just when a backlog has formed, and repeats the selection of an event that crashes it. Instead the
filters list their blocks, and the manager adopts each one whose events are undecided and in no other
block. A report counts only if it matches a block exactly, so two attempts never decide overlapping
ranges.
