# The launcher

All figures are single runs on a 32-core virtual machine that was running other work, so they are
upper bounds.

## Leaving no process behind

The launcher can die by SIGKILL while nodes are stopped by a `pause` fault, and two roles have
children of their own: the etcd supervisor and the filter.

| option | verdict |
|---|---|
| `PR_SET_PDEATHSIG` alone | Reaches only direct children, so clean-up would depend on each role setting it again for its own. Kept as the first layer: it covers the time between fork and registration |
| A PID namespace | Complete, but an unprivileged user needs a user namespace for it, which a host may forbid. A fault-free run should not depend on that. Not built |
| One process group for the whole cluster | `pause` and `kill` must reach one node with its children, and Ctrl-C would reach the nodes before the drain. Not built |
| **A group per node, and a watchdog that kills the groups when a pipe from the launcher closes** | No privilege, and SIGKILL also ends stopped processes |

The launcher is a subreaper. It therefore knows when a killed node's children are gone, which it
must before it swaps the node's disk, and it counts their CPU time.

## When is a cluster ready?

The first rule was that every node has reported to the manager. With 400 readouts and 1,500
filters that held after 21.5 s, and the 6 s run that followed had 53% dead time and a run of
manager failovers. The machine's load average was above 100, so the causes cannot be separated, but
the rule was wrong in any case: a filter reports as soon as it reaches the manager, while it may
still be dialing its 400 readouts. The launcher now also waits until no filter is blocked on a
connection. With that rule `scenarios/thousand.toml` (995 nodes) was ready in 6.0 s, and a 5 s run
had no dead time.

`talvik up` also waited until storage had settled and a filter could take events. After the loss of
old event files, or with every filter drained, that never happens, and it stopped the cluster after
45 s: the operator could not even reach the API to undrain a filter. It now needs only that every node
reports, and prints what else is missing. It also took a run that an operator began during start-up
for an interrupted one, stayed in start-up, and then treated the first crash as fatal. A run whose
trigger has a clock and has not finished now ends the start-up.

## Stopping without losing buffers

`talvik down` sent SIGTERM and waited for the directory's lock. The supervisor gave up on a drain after
45 s without progress and killed the nodes, and `down`, which saw only that the lock was free, exited
with 0. 34,000 buffered events became incomplete.

| option | verdict |
|---|---|
| `down` drains through the API, then signals | Not built. systemd's SIGTERM needs the same logic in the supervisor, and a reload must write the supervisor's files as its user |
| A result file that the supervisor leaves | Not built. It cannot be written on a full disk, which is a likely cause of the stall |
| **A socket to the supervisor, which streams its reasons and the exit status** | One implementation. An abstract socket leaves no file, and `SO_PEERCRED` limits it to the same user |

One host of many cannot ask a manager whether its readouts are needed: when a cluster is shut down
host by host, the managers may be gone first. So each readout holds a shared lock on `run.lock` while
a run needs it. That also answers for a readout that is paused or cut off.

Three more paths killed the readouts: a second `talvik down`, which counted as an abort; a failed
`fork` or log file while restarting one node, whose exception ended the supervisor; and Ctrl-C on a
`talvik up` that was about to return.

## What belongs to the host

Nodes used to test whether all addresses were equal, and then chose batch scheduling, pinning,
coalescing and other block rules. Benchmarks thus measured a mode that production never runs: the
reference scenario held 18 kHz on one address, and missed the latency limit at 10 kHz with
`network.enabled`. Priority and pinning are now set by the launcher between `fork` and `exec`, from
the nodes that it runs, so they also apply in the private network.

## Host checks

The first check counted two threads per filter. 1,500 filters with `selection.slots = 32` passed
it, and 23 s later `fork` failed: they need 48,000 threads, and `kernel.pid_max` was 32,768. The
check now counts slots, and subtracts the threads that the host already has.

| cluster | peak resident memory, without kernel buffers |
|---|---|
| 400 readouts, 580 filters with 32 slots, 3 kHz | 12.0 GB |
| 400 readouts, 1,500 filters with 2 slots, 1 kHz | 12.5 GB |

## The workers' memory

A report gave 162 MB while a worker leaked 500 MB. The launcher summed a node's children, and forked workers
are grandchildren. Summing all descendants still gave 5.7 MB for a leak of 256 MiB, because
`/proc/PID/task/PID/children` is a kernel option that the test machine lacks. The launcher now builds the
tree from each process's parent id. It sums `Pss_Anon`, since forked workers share most of their pages.

## Old disks

`disk = "old"` needs a state that a crash could have left. Copying a live directory does not give
one, since etcd writes its database in place, and for the same reason hard links would not stay
old. So the node's group is stopped, the copy waits until `/proc` shows every thread stopped, and
holes are skipped, because each of etcd's log files is a preallocated 64 MB. The copy is taken in
the first second of the run, when there is little data. A directory with earlier runs is refused,
because the fault would erase their files.

## Faults end with the run

A `kill` without `for` could have lasted until the audit. Then a killed trigger, or one of two
storage nodes, would keep the run from ever draining, and the next run of the scenario would start
on a damaged cluster. So every fault ends when the run's duration is over. The price is that a
scenario shows recovery without the node only if the run outlasts `storage.timeout` or
`manager.source_timeout`.

## What random faults showed

Twelve seeds of 12 s ran ten kinds of fault at once on 23 nodes, about four faults a second. Eleven
ended with a clean audit. The twelfth gave old disks to two etcd members at 8.0 s and to the third
at 9.4 s, before the first two had rejoined. No copy of the log's end was left in etcd, and every
manager refused the log, as it must. Nothing rebuilds the log from the storage nodes' archives, so
the cluster stayed down until the launcher's no-progress timeout.

On two loaded cores, the test that kills a readout for good failed its audit once. The readout came
back at the end of the run, and outcomes that had given up on it were committed after the record
that it was up again. The manager now refuses such an outcome and has the block built again.

## The rate search

Plain bisection from 5 kHz wastes probes, since one overloaded probe already measures the peak. But
that throughput is only a guess, not a bound: it can collapse below the rated rate, or lie far
above it when latency is the limit. So the search steps away from the guess in doubling steps until
it has both a pass and a failure. On the model in `tests/unit/deploy/rate_search_test.cpp` that
takes at most 4 probes from an overloaded start, and at most 15 in the worst cases there.

Throughput is counted from decided events. The trigger count would include the 2 s of the offered
rate that only fill the readout buffers, which at ten times the peak is more than an 8 s probe
decides.
