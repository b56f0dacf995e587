# Recovering etcd from old, empty and lost disks

**Problem.** Raft assumes that a disk never goes back. With one member lagging, one dead and one
restored from an old copy, etcd alone forms a quorum without the acknowledged entries. The member
cannot tell that its disk is old, so every restart has to be treated as one.

With a live quorum the answer is a rejoin as a learner. The hard case is the cold start.

## Options for the cold start

| Option | Result |
|---|---|
| Wait for all members, then restart each on its directory | Rejected on paper. Two rolled-back members can still elect each other, and directories from the middle of a rejoin disagree about the membership |
| `--force-new-cluster` on the most advanced member | **Lost the last acknowledged write in 4 of 10 trials** (two voters killed under load, follower restarted with the flag). `restartAsStandaloneNode` in `etcdserver/raft.go` discards the entries above the stored commit index, and a follower learns that index only after the client has its answer. It also leaves one voter, so writes are acknowledged with one copy |
| Append a commit index to the WAL, then force | Not built. It writes etcd's private format, and keeps the one-voter phase |
| Read the files, and copy the keys into a new cluster | Chosen |

The chosen way needs read-only parsers for bbolt and the WAL, about 250 lines together. That couples
Talvik to two file formats; the cluster tests read files that etcd wrote, including a received
snapshot and a WAL of several files. In return, bootstrap and cold start are one code path, a
new generation has all its voters from the first write, and addresses can change at a cold start.

Applying uncommitted entries is safe: to its client, such a write has an unknown result.

## Why the seed member waits for everyone to adopt the plan

The seed_member's view is a set of answers from different instants. A member can report an old position,
rejoin, and acknowledge more writes before the others stop. If a majority of adoptions were enough,
that member's writes could be lost although its disk has them. A nonce is valid for one stop only,
so adoption by all proves that all positions held at the moment of the plan.

Supervisors only read each other's status. With no commands there is nothing to retry or to order.

## What etcd's source (3.4.23) changed in the design

| Finding | Consequence |
|---|---|
| A joining member finds its id by peer URL in the member list of any peer (`ValidateClusterAndAssignIDs`). That list can be stale | An empty disk could get its predecessor's voting id. Each start puts a random user name into its peer URL, so a stale list fails the start |
| A new member's id is a hash of its URL and the time in seconds (`newMember`) | Two rejoins within a second would reuse a removed id. The random user name solves this too |
| A learner counts as ready at 90% of the leader's index (`isLearnerReady`) | After a long run that is far behind. The supervisor compares revisions itself |
| A starting member queries its peers while its own port accepts but does not answer (`isMemberBootstrapped`, 1 s a peer) | Three simultaneous starts took 2.1 s in 4 of 5 trials. Started one after another, they take 0.2 s |
| Raft ticks and syncs share one goroutine (`raftNode.start`) | See the next section |

## etcd 3.5

3.5.16 needed one change: its freelist flag has another name, and the value that Talvik passed is its default.
The supervisor's readers of the write-ahead log and the database work as they are. Versions before 3.5.6 are
refused, because they can lose an acknowledged write or apply an entry twice after a crash. 3.6 is refused
until it has been tested: neither Debian nor conda-forge offered it.

## Slow disks

A vote is synced before it is answered. If that takes longer than the candidate's timeout, no election
ever ends. Measured with `strace -e inject=fdatasync:delay_exit`, from an empty start, one run each:

| Delay per sync | Election timeout | First commit after | Median commit |
|---|---|---|---|
| 40 ms | 50 ms | 1.5 s | 101 ms |
| 150 ms | 50 ms, fixed | none in 80 s | |
| 150 ms | raised to 200 ms by the supervisors | 10.5 s | 403 ms |
| 450 ms | raised to 800 ms by the supervisors | 29 s | 1,002 ms |

A long fixed timeout would slow every failover, and etcd cannot change it while it runs. So a stalled
generation is followed by one with four times the timeout. The cost: a transient stall of 5 s on all
disks leaves failovers slow until the supervisors are restarted. The level is logged as a warning.

## Checks

100 seeds of `test_random_faults_lose_no_acknowledged_write` (15 faults each, 0 to 0.4 s apart:
restarts of one or all members, old and empty disks, one-way and two-way partitions) lost none of
31,546 acknowledged writes, and all members voted again afterwards. These tests kill processes, so
they do not drop unsynced writes.

## Rebuilding the log from the archives

A manager could rebuild an empty log by itself, but an empty log is also what a wrong address or an
unmounted disk looks like, and the archives may lack the last commits. So it is an operator's
command. It leaves the log as a member directory of the lowest generation, and the ordinary cold start
copies it in: any real log wins over it, and no new path writes to a running etcd.

The `cluster` key is overwritten at each cold start instead of being checked there, so that a cluster
can still be renamed. It therefore detects another cluster's running members; the `identity` file
detects its disks.
