# Getting a commit through an etcd failover

**Problem.** Commits must resume within 250 ms of the loss of etcd's leader. A paused or cut-off
leader closes no connection, and a proposal that a follower forwarded to it is lost silently: etcd
reports that only after its request timeout of 5 s (`ReqTimeout` in `etcdserver/config.go`).

| Option | Verdict |
|---|---|
| A short deadline, then the next member | Not built. A disk slower than the deadline never gets a commit acknowledged |
| Resend to the next member every 10 ms | Not built. Each copy is a Raft entry, so a 500 ms commit of 1 MB adds 50 MB to a disk that is already slow |
| Probe `Status` every 10 ms while a request is overdue, and resend once per member and term | Chosen. A probe does not go through Raft, and the resend follows the election within one interval |

## Results

The longest commit around the fault, 10 trials each, TLS, heartbeat 10 ms, election timeout 50 ms:

| Fault of the leader | Median | Maximum |
|---|---|---|
| Killed | 76 ms | 98 ms |
| Paused | 83 ms | 113 ms |
| Cut off | 73 ms | 95 ms |
| Its outgoing packets dropped | 76 ms | 96 ms |
| Its incoming packets dropped | 141 ms | 167 ms |

The last case exceeds the aim of 150 ms in some trials. The followers still get heartbeats, so their
timeout starts only after the leader has failed its own quorum check. A shorter election timeout would
help, but syncs longer than it prevent elections ([etcd-recovery.md](etcd-recovery.md)).

## A mistake

The first version preferred whichever member had answered last. Cutting the client off from the leader
then cost a median of 15 ms, which is less than the two intervals that the fallback waits. The likely cause
is that the answer to the client's first request, from member 0, overrode the probe that had found the
leader. Now only the answer to a resend changes the preferred member. The table above predates this
change. After it, at a load average of 50, a kill cost 71 / 116 ms (median / maximum), a pause
64 / 175 ms and a two-way cut 65 / 89 ms; the other cases were not measured again.

## CPU

Percent of one core, without TLS, in one 4 s run each on a heavily overloaded machine, so only the
ratios mean much:

| `GOMAXPROCS` | Idle leader | Leader at 190 commits/s | Follower | Client |
|---|---|---|---|---|
| 32 | 14 | 50 | 31 | 14 |
| 2 (chosen) | 12 | 45 | 29 | 15 |
| 1 | 10 | 38 | 24 | 14 |

With 1, a compaction or garbage collection would share the only thread with the heartbeats; that
risk was not measured. Most of the cost is per commit, so a longer commit interval saves more.
