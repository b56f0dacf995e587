# Assumptions about Linux and etcd

**Problem.** The simulator replaces TCP, the disks and etcd with models, so it cannot show that a
model is wrong. Development ran on Linux 7.3, but the oldest supported kernel is Debian 12's 6.1.
Each assumption below was therefore read against its source: Debian 12's manual pages, those of liburing 2.3,
`linux-source-6.1` (6.1.197) and `golang-etcd-server-dev` (3.4.23). Nothing was run on a 6.1 kernel.

## Wrong, and fixed

| Assumption | Source | Result |
|---|---|---|
| `accept` fails only when the backlog is empty | `__sys_accept4_file` in `net/socket.c` reserves the descriptor before it dequeues | With EMFILE the listener stayed ready and the loop spun. It is now unwatched for 50 ms |
| `socket` cannot fail after start-up | The same limit | A redial with EMFILE ended the process. It now counts as a failed dial |
| The 20 s handshake timeout bounds unauthenticated clients | `src/net/tcp_transport.cpp` | It bounded their duration, not their number. The oldest is now closed above 256 plus one per node. Pausing `accept` instead would let silent clients lock out real peers |
| `SO_REUSEADDR` on the listener lets a node restart | socket(7) suggests so; an experiment in a network namespace with one ephemeral port | A closed connection with that source port made `bind` fail with EADDRINUSE, unless it had the option too. Dials now set it. The default ports are below the ephemeral range |
| A dial to a closed port fails | `tcp_rcv_synsent_state_process` in `net/ipv4/tcp_input.c`; the same experiment | It can connect to itself. The handshake would refuse that, but count a malformed frame. The dial now fails |
| Every peer's name resolves at start, and keeps its address | `src/net/tcp_transport.cpp` | One missing record stopped every node that dials that peer. `HostResolver` now looks names up on another thread while dials fail |
| A failed lookup is bad input | `RestartPreventExitStatus=2` in the units | EAI_AGAIN at boot left a `talvik node` down for good. It now exits with 1 |
| Any process may switch to `SCHED_BATCH` | `user_check_sched_setscheduler` in `kernel/sched/core.c`; an unprivileged run under `chrt --idle 0` | EPERM from `SCHED_IDLE`. It is now a warning, as is a refused `nice` |
| Raising the soft file limit to the hard one succeeds | setrlimit(2) | EPERM if the hard limit exceeds `fs.nr_open`. It is now a warning |
| `waitid` reports the exit of etcd | wait(2) | Not if the node inherits an ignored SIGCHLD. The node now resets it |

The four new transport tests fail on the earlier code. The self-connection check, the EAI_AGAIN
status, the file limit and the SIGCHLD reset have no automated test, and `SCHED_BATCH` has only the
run above.

A second reading covered the code since release 0.1.0:

| Assumption | Source | Result |
|---|---|---|
| The connection between two managers closes only if one exits or their path fails | `tcp_keepalive_timer` in `net/ipv4/tcp_timer.c` | It is idle, so one lost probe closed it, and a standby took over. With 1% loss on the links of two managers there were 4 takeovers in 100 s. With a user timeout of 10 s there were none (one run each) |
| The user timeout limits TCP's backoff on every connection | `src/net/tcp_transport.cpp` | It was set only after the handshake, so a partition that began during one could last up to 20 s. The dialer now sets it, and keepalive, before its first message. A filter's dial to a readout has no keepalive, and still waits for the readout's retransmission |
| `restore-log` runs to its end | `strace -e inject=fsync:error=EIO` on each call in turn | It set the damaged directories aside first, which allowed a cold start with an empty log. After a later failure it refused to run again, because it read its own unsynced file. It now writes first, and replaces its own result |
| A name in `/etc/hosts` needs no name server | A supervisor in a namespace whose name server is silent | gRPC's default resolver waited for it, and the cold start had not finished after 25 s. `talvik` now sets `GRPC_DNS_RESOLVER=native` unless it is set; the test takes 0.4 s |
| All restored logs are equal | `decide_cold_start` | They had one position, so member 0 won even with a shorter log. The position is now the last sequence number |
| A sync of a directory makes its own name durable | fsync(2) | The launcher's `--data`, the ancestors of etcd's directory and the files of `talvik credentials` lacked a sync of their parent. No loss was observed |

The tests of the first four rows, and that of etcd's directory, fail on the earlier code. The syncs of
the launcher and of `talvik credentials` have no test of their own.

A third reading covered the code since 92b5397:

| Assumption | Source | Result |
|---|---|---|
| An interface that has its address also has its speed | `speed_show` in `net/core/net-sysfs.c`; `bond_ethtool_get_link_ksettings` | The speed is unknown until the link is up, so a node that started at boot never measured its link. Reading it at each sample would spin on the RTNL lock in the event loop. `carrier_changes` takes no lock, and now decides when to read again. A bond that loses one of its links keeps its carrier, and so its old speed |
| Two values of `st_dev` are two file systems | `btrfs_getattr` in `fs/btrfs/inode.c` | Each subvolume has its own, so pruning takes two subvolumes for two destinations. Not fixed in the code: two partitions of one disk have the same risk, and [transfer.md](../docs/reference/transfer.md) now names both |

The first has a test on a made-up sysfs directory.

## True, with a consequence

| Assumption | Source | Result |
|---|---|---|
| `TCP_USER_TIMEOUT` also ends keepalive probing | `tcp_keepalive_timer` in `net/ipv4/tcp_timer.c` | It replaces the probe count. With 1.5 s and probes each second, one lost probe resets an idle connection, such as one to a standby manager. The cost is a redial. A timeout above 2 s would allow a second probe |
| It also limits a zero window | `tcp_probe_timer`, in the same file | Even if the peer answers every probe. A storage node that defers a batch for 10 s loses that connection |
| `TCP_RTO_MIN_US` is option 45 | The patch that added it to `include/uapi/linux/tcp.h`; 6.1's copy of that file | 6.1 lacks it, so the default of 10 ms has no effect there. An explicit value is refused |
| `sendfile` sends by reference | sendfile(2) | The peer can see later writes to the buffer, so the filter verifies each fragment's checksum and stamp |
| `listen` takes a backlog of 8,192 | listen(2) | It is capped at `net.core.somaxconn`, by default 4,096 |
| Holes can be punched | fallocate(2) | Not on every file system; [storage.md](../docs/internals/storage.md) states the requirement |
| A joining etcd member accepts the member list | `ValidateClusterAndAssignIDs`, `urlsEqual` | It resolves peer names to compare them, with a 30 s timeout, so a rejoin by host name needs the name server |
| The user timeout counts from the first retransmission | `retransmits_timed_out` in `net/ipv4/tcp_timer.c`; `TCP_RTO_MIN` in `include/net/tcp.h` | On 6.1 a readout's control connection closes after at least 350 ms, not 150 ms, and after one timed retransmission |
| A lost SYN is repeated after 1 s | `TCP_TIMEOUT_INIT` in `include/net/tcp.h` | Hence a readout's 15 short dials. Each lasts up to 50 ms, so over a longer round trip they all fail, and delay the connection by about 0.9 s |
| etcd refuses writes at its quota | `applierV3Capped` in `etcdserver/apply.go` | Also the write that would trim the log, because it puts `head`. The alarm stays until the next cold start. Not run |
| A failed recovery of the trigger record can be repeated | `src/trigger/record_recovery.cpp` | The repetition finds the run's directory, and so forgets that the disk was new. The ledger's count still reveals a lost record |
| ECONNREFUSED means that nothing listens | `icmp_err_convert` in `net/ipv4/icmp.c` | A firewall that rejects with "port unreachable" gives it too. The trigger then disconnects a readout that was only silent, which costs dead time until it redials |

## True

| Assumption | Source |
|---|---|
| epoll reports errors and hang-ups of a deferred connection, whose event mask is empty | `fs/eventpoll.c` adds `EPOLLERR` and `EPOLLHUP` to every mask |
| `recv` with `MSG_TRUNC` writes nothing to the buffer | `tcp_recvmsg_locked` in `net/ipv4/tcp.c` |
| A short `sendfile` returns exactly what the socket took, and a complete one ends `MSG_MORE` | `splice_direct_to_actor` in `fs/splice.c` |
| Reno needs no privilege, and accepted sockets inherit it | `net/ipv4/tcp_cong.c`, `net/ipv4/tcp_minisocks.c` |
| 6.1 has `tcpi_rcv_ooopack` and `tcpi_dsack_dups` | `include/uapi/linux/tcp.h` |
| 6.1 has `MADV_POPULATE_WRITE` and `MADV_COLLAPSE`; the latter overrides `shmem_enabled=never`, but not `deny` | `mm/madvise.c`, `mm/huge_memory.c`, `mm/shmem.c` |
| `F_SETFL` with `O_DIRECT` fails and changes nothing where direct I/O is unsupported | `setfl` in `fs/fcntl.c` |
| `fdatasync` covers a new file size, but a new name needs an `fsync` of its directory | fsync(2) |
| `PR_SET_PDEATHSIG` follows the parent thread, which for etcd is the supervisor's main thread | prctl(2) |
| etcd inherits the supervisor's `flock` through `execve` | flock(2) |
| A read-only transaction is linearizable unless it is marked serializable | `Txn` in `etcdserver/v3_server.go` |
| A value comparison with an absent key fails, so no write succeeds on an unseeded log | `applyCompare` in `etcdserver/apply.go` |
| etcd allows 128 operations a transaction and one learner, which it promotes at 90% of the log | `embed/config.go`, `membership/cluster.go`, `etcdserver/server.go` |
| The frame layout and record types of the write-ahead log; the field numbers of range requests, transactions, status and members | `wal/encoder.go`, `wal/wal.go`, `etcdserverpb/` |
| A member that has served a linearizable read has that state on its disk, so its old directory may go | `shouldWaitWALSync` in `etcdserver/raft.go`; `applySnapshot` waits on `notifyc` in `etcdserver/server.go` |
| One transaction reads `head`, the entries and `cluster` from one view | `Txn` in `etcdserver/apply.go` |
| Pages that `sendfile` still refers to change only after their events are committed, and the manager ignores a report that overlaps those | sendfile(2); `ChunkPool::release_below`, `Scheduler::find_or_adopt_block` |
| `SO_RCVLOWAT` grows the receive buffer, up to the maximum of `tcp_rmem`, without locking it; a lower value does not shrink it | `tcp_set_rcvlowat` in `net/ipv4/tcp.c` |
| 6.1 has `tcpi_data_segs_in` and `tcpi_data_segs_out` | `include/uapi/linux/tcp.h` |
| After a failed sync, the trigger record and the ledger archive are written again, and staged batches are refused | `src/trigger/recorder.cpp`, `src/storage/` |
| io_uring, which only `bench/prototypes/pull_variants.cpp` uses: a receive with `MSG_WAITALL` is short only at a close or an error, and a multishot one ends without `IORING_CQE_F_MORE`, also at `ENOBUFS` | `io_recv` in `io_uring/net.c` |
| A failed send posts a completion despite `IOSQE_CQE_SKIP_SUCCESS` | `req_set_fail` in `io_uring/io_uring.h` |
| `io_uring_get_sqe` fails only on a full queue; 500 peers need at most 1,000 of the 1,024 entries | io_uring_get_sqe(3) |
| `listen` resets `TCP_QUICKACK`, and a dialer that has cleared it delays the last ACK of the handshake | `inet_csk_listen_start`; `tcp_rcv_synsent_state_process` |
| `getpeername` fails until the handshake has succeeded | `inet_getname` in `net/ipv4/af_inet.c` |
| `UDP_SEGMENT` gives EIO only without checksum offload, on an IPsec route, or for UDP-Lite | `udp_send_skb` in `net/ipv4/udp.c` |
| `SYNC_FILE_RANGE_WRITE` alone consumes no write error, and a reopened file still reports one that nobody has seen | `sync_file_range` in `fs/sync.c`; `errseq_sample` |
| cpp-httplib serves descriptors above 1,023 | It answers 500 unless it is built with `CPPHTTPLIB_USE_POLL`. Debian's library imports `poll`, and not `select` |
| The loader accepts a selection whose `$ORIGIN` is written out in an appended segment | Runs with libraries from bfd, gold, lld and mold that use exceptions and thread-local storage; also stripped with 2 MiB alignment, and with a read-only dynamic section and `DT_RPATH` |

## Read in `src/net`, with no change

| Question | Answer |
|---|---|
| Can a connection be used after its removal? | No. Only the poller removes one, after it has left the flush and resume lists, and never within a batch of epoll events |
| Can a node be re-entered? | No. `send_frame`, `disconnect` and `resume_receive` only mark the connection |
| What can an unauthenticated client allocate? | One read of 64 KiB until its connection closes; between reads, one frame with a 1 KiB body |
| What can an authenticated peer that stops reading allocate? | 64 MiB plus one message (2 GiB if it is a storage node). The limit is per connection, not per process |
| Is a connection between a filter and a readout leaked without keepalive? | At most one per peer, until that peer's next connection replaces it |
| Does a sandbox that refuses `MADV_POPULATE_WRITE` work? | No. The node exits and names the call; every supported kernel has it |

## Can a stalled peer exhaust memory?

Send queues have a limit per connection, but none per process. To see whether one is needed, 4
readouts with 50 kB fragments and 2 filters ran under one lasting fault each, at 300 Hz, or at 150 Hz
where every event is accepted. Anonymous memory was sampled twice a second. Without a fault, no node
exceeded 14 MiB. These are single runs on a shared machine.

| Fault | Length | Largest node during it, MiB |
|---|---|---|
| Trigger, a readout, the active manager or two etcd members paused | 40 s | 6 |
| etcd's leader cut off; a filter cut off one way; one of three storage nodes paused | 40 s | Storage, 13 |
| A filter paused | 135 s | Readout, 18; constant after 15 s |
| One of two storage nodes paused or cut off, all events accepted | 40 s | Storage, 27. A filter reached 98 while it caught up |
| The same node with syncs of 4 s | 40 s | Storage, 75 |
| The same node behind 8 Mbit/s | 135 s | Filter, 55, constant after 10 s. Storage, 121, constant after 110 s; `storage.memory` limits its pool to 256 |

etcd itself stayed below 50 MiB. No queue kept growing, so no process-wide limit was added. Event data
is sent only for a request or a block, credits limit both, and a peer that reads nothing is
disconnected by the user timeout. The sum of the limits per connection remains the only hard bound.

## Fuzzing the remaining parsers

Six parsers of stored or received data had no fuzz target, and the corpus had no relayed fragment
and no lost trigger record. With those added, the fuzzers found three kinds of failure. All need a
valid checksum.

- **Sums of decoded durations overflowed,** in three functions. The codec now refuses a duration above
  2^59 ns. A check in the decoder alone would have let a manager commit an entry that nobody can
  read, so the encoder clamps.
- **A filter divided by zero** after a status with no sources in the same run. It now ends its attempts
  when the source count changes. This took an hour of CPU time; 10 minutes are too few for `node`.
- **A trigger record that claims years exhausts the audit's memory,** because the report has a row for
  each second. This is unchanged, and the `dataset` target skips such inputs.
