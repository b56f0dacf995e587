# Assumptions about Linux and etcd

**Problem.** The simulator replaces TCP, the disks and etcd with models, so it cannot show that a
model is wrong. Development ran on Linux 7.3, but the oldest supported kernel is Debian 12's 6.1.
Each assumption below was therefore read against its source: Debian 12's manual pages,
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

## True, with a consequence

| Assumption | Source | Result |
|---|---|---|
| `TCP_USER_TIMEOUT` also ends keepalive probing | `tcp_keepalive_timer` in `net/ipv4/tcp_timer.c` | It replaces the probe count. With 1.5 s and probes each second, one lost probe resets an idle connection, such as one to a standby manager. The cost is a redial. A timeout above 2 s would allow a second probe |
| It also limits a zero window | `tcp_probe_timer`, in the same file | Even if the peer answers every probe. A storage node that defers a batch for 10 s loses that connection |
| `TCP_RTO_MIN_US` is option 45 | The patch that added it to `include/uapi/linux/tcp.h`; 6.1's copy of that file | 6.1 lacks it, so the default of 10 ms has no effect there. An explicit value is refused |
| `sendfile` sends by reference | sendfile(2) | The peer can see later writes to the buffer, so the filter verifies each fragment's checksum and stamp |
| `listen` takes a backlog of 8,192 | listen(2) | It is capped at `net.core.somaxconn`, by default 4,096 |
| Holes can be punched | fallocate(2) | Not on every file system; [storage.md](../docs/storage.md) states the requirement |
| A joining etcd member accepts the member list | `ValidateClusterAndAssignIDs`, `urlsEqual` | It resolves peer names to compare them, with a 30 s timeout, so a rejoin by host name needs the name server |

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

## Read in `src/net`, with no change

| Question | Answer |
|---|---|
| Can a connection be used after its removal? | No. Only the poller removes one, after it has left the flush and resume lists, and never within a batch of epoll events |
| Can a node be re-entered? | No. `send_frame`, `disconnect` and `resume_receive` only mark the connection |
| What can an unauthenticated client allocate? | One read of 64 KiB until its connection closes; between reads, one frame with a 1 KiB body |
| What can an authenticated peer that stops reading allocate? | 64 MiB plus one message (2 GiB if it is a storage node). The limit is per connection, not per process |
| Is a connection between a filter and a readout leaked without keepalive? | At most one per peer, until that peer's next connection replaces it |
| Does a sandbox that refuses `MADV_POPULATE_WRITE` work? | No. The node exits and names the call; every supported kernel has it |
