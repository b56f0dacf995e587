# The manager admits what its link and processor deliver

## Problem

Slot pools had cut the manager's messages at 100 kHz to about 20,000 packets a second, but none of them followed its capacity. Each filter was asked once a second and
also reported by itself, the trigger sent all its records at once, an entry went to five nodes every 4 ms, and every timeout counted the manager's own queue.
The farm simulator hid the failovers, because the log's messages did not cross the manager's link. They do now.

## Design

`AdmissionControl` takes the newest of the times that the trigger and the filters echo. Its age is the delay that all peers share, and so the manager's own. It needs no
link rate, and covers both directions and the processor. [The manual](../docs/internals/scheduling.md#when-the-manager-is-the-bottleneck) lists what follows from it.

The log's traffic has no queue of its own on a link, so the queue is kept at 50 ms. The queue at the start of a limit cannot be prevented. For that time, the manager sends
the standbys `TakeoverDeferral`. Its duration is the rest of the failover timeout, plus eight times the delay that *arriving* messages have shown. So silence extends
nothing: a manager that is dead, isolated or cut off from etcd is replaced as before. These messages do not wait for an answer, so a link that is overloaded 14 times
delivers one in 140 ms.

## Results

`tests/simulation/farm/test_control_limits.py`: 1,500 filters, default settings, a limit for 20 s. All figures are simulated. "Before" is babd64e6 with the present simulator.
Goodput is a share of what the resource carries in blocks of unlimited size. So "half" is a link of 10 Mbit/s, of which the unlimited farm would fill about five.

| Case | Goodput, before; after | Failovers | Assigned twice | Oldest event, s |
|---|--:|--:|--:|--:|
| `filter_cpu-half` | 1.00; 1.00 | 0; 0 | 0%; 0% | 4.0; 4.0 |
| `filter_cpu-tenth` | 1.00; 1.00 | 0; 0 | 0.45%; 0.45% | 18.7; 18.7 |
| `manager_cpu-half` | 0.38; 0.89 | 2; 0 | 0.17%; 0% | 13.7; 4.9 |
| `manager_cpu-tenth` | 0.02; 0.60 | 8; 0 | 0.09%; 0% | 21.5; 20.3 |
| `manager_link-half-deep` | Aborted; 0.91 | ?; 0 | ?; 0% | ?; 6.1 |
| `manager_link-half-dropping` | 0.00; 0.90 | 10; 0 | 1.8%; 0% | 23.4; 5.1 |
| `manager_link-tenth-deep` | 0.01; 0.51 | 2; 0 | 4.3%; 0% | 64.0; 20.4 |
| `manager_link-tenth-dropping` | Aborted; 0.53 | ?; 0 | ?; 0% | ?; 20.4 |
| `storage_link-half-deep` | 0.79; 0.97 | 0; 0 | 3%; 0% | 9.1; 5.1 |
| `storage_link-half-dropping` | 0.96; 0.98 | 0; 0 | 0%; 0% | 7.9; 5.0 |
| `storage_link-tenth-deep` | 0.13; 0.95 | 0; 0 | 23%; 0% | 28.1; 18.6 |
| `storage_link-tenth-dropping` | 0.84; 0.96 | 0; 0 | 0%; 0% | 19.6; 18.5 |

"Aborted" means that the simulator's check for a busy loop ended the run: a readout took the manager for dead, extended its buffer, and fired seconds of triggers at once.
No case has an incomplete event or a source that is declared down now. Each is within the goals for the oldest event, the recovery and the cause of the dead time.

On real processes, the testers' reproductions ran once each, on six cores of a host with a load of over 100:

| Case | With b35095bc, by the tester | Now |
|---|---|---|
| 400 filters at 10 kHz behind a manager's link of 7.5 Mbit/s | 0 to 6% of the rate of 40 filters | 75% |
| The same behind links of 13 Mbit/s | 9 to 15 failovers | None |
| 300 filters, and storage links that carry 60% | 55 to 65% of the links, 3 to 5% assigned twice, a latency of 25 s | 96%, 0.07%, 4.2 s |

## What each change gained

The figures are of the link at a half with a deep queue, unless they name another case. The first three rows had a link of 8.8 Mbit/s, because I had left the
`SlotOwner` of each verdict out of the capacity.

| Change | Before; after |
|---|---|
| The rate, the stretched intervals, the record credit and the deferral, together | Aborted; 0.73, and no failover |
| A saturated thread also counts. The trigger's messages bypass the I/O threads, so its echo hid their backlog | Processor at a tenth: 0.02; 0.26 |
| A deferral is also sent if no write is late. One batch of 450 ms had begun right after a commit | Processor at a tenth: 0.26 and a failover; 0.59 and none |
| The trigger's status has no gaps in an overload, and the rate grows faster after an empty queue | Link at a tenth: 0.41; 0.52 |
| [A new block no longer postpones unsent verdicts](bugs/new-block-postpones-verdicts.md) | Processor at a half: 0.66 and 3.8% assigned twice; 0.82 and none |
| Blocks of 25 ms of the admitted rate | Processor at a half: 0.86; 0.88 |

## What failed

- **Blocks of 500 events at any rate** gave the processor at a half 0.04 more, and the link at a tenth 0.05 to 0.08 less. One report was then most of the queue.
- **A model of the I/O threads in which reads no longer wait for the node's batch** is more faithful, and I kept it. But I had blamed the old model for the silent filters, and it gained nothing.
- **A lease from any single delay** sent 188 deferrals a second in a farm whose filters shared one core, and would have slowed its takeovers. Outside an overload, a delay under 50 ms counts only if it stands.
- **A backoff of the storage probes with the wait** found a cut-off filter seconds later. Their interval now follows the size of the farm.

## Left

At a tenth, about 1.4 MB of small reports and heartbeats are sent before the first late echo can be seen. They take 6 s of that link, and the rate then needs 4 s to grow. It settles at 80%.
A manager's processor at a tenth settles at about 65%: each wake-up costs it 1 ms, and each message 0.4 ms.
If all filters slow down 15 times at once, each pool takes its slots for stalled, and returns its waiting events once. A filter cannot know that the others are as slow. I did not try a fix.
The statuses of the trigger, the readouts and the storage nodes keep their intervals, because failure detection depends on them. With 400 readouts, those alone need about 6 Mbit/s.
