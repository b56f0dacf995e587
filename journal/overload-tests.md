# Twice the load of each resource

## Problem

An overloaded farm should decide 90% of what its tightest resource carries, keep its manager, and recover
unaided. No test overloaded anything but slots, links and disks, and none a manager.
[docs/farm-simulator.md](../docs/internals/farm-simulator.md#overload-tests) describes the eight tests. All figures here are
simulated, and are shares of the capacity.

On the first scheduler whose reports follow blocks (bcb84ab), only the slots and the filter link passed:

| Resource | Decided | Failovers | Assigned twice | Now decided |
|---|--:|--:|--:|--:|
| Manager CPU | 0.5 | 26 | 91% | 0.94 |
| Manager link | 0.86 | 11 | 18% | 0.91 |
| etcd | 0.1 | 48 | 0 | 0.92 |
| Readout CPU | 0.45 | 0 | 0 | 1.00 |
| Readout link | 0.45 to 1.57 in single seconds | 0 | 0 | 1.00 |
| Storage | 0.99 | 0 | 8% | 0.98 |

## What each change gained

The changes were made in about this order. Each pair of figures differs by that change, on top of the earlier ones.

| Resource | Cause | Change | Before; after |
|---|---|---|---|
| Manager CPU | One call sent 256 assignments of any size, and took 907 ms. The standby took over | A call ends after 256 events | 26 failovers; none, and 0.91 |
| | Periodic reports took their tenth of a core although events waited for seconds | The report interval grows with the backlog of a saturated manager | 0.91; 0.94 |
| etcd | An entry of 256 kB took longer than `failover_timeout`. Each successor wrote the same entry | `EntrySizeLimit` | 48 failovers; 5 |
| | Rejected events went first, so the bytes for each estimated byte jumped when only kept ones were left | Both kinds share an entry in proportion | 5 failovers; none |
| | Verdicts arrive out of order, and each became a range of its own | Ranges merge while they wait | 0.50; 0.90 |
| | Reports came every 2 ms while commits took seconds | The interval grows with the wait for the commit | 0.88; 0.92 |
| Manager link | The manager resigned if the trigger, storage and readouts were quiet for 150 ms, although it heard 100 filters | Any message counts | 11 failovers; none |
| | The backlog was in the trigger's connection, so the manager saw none and kept blocks of 90 | A lasting queue in the round trip adds to the block's budget | 0.85; 0.92 |
| | A report that is dropped four times is 650 ms late | 1 s more before a hedge, while the link is saturated | 5% assigned twice; none |
| | Headers of periodic reports | The longest interval while the link is saturated | 0.90; 0.92 |
| Readouts | The floor of 8,192 requests let all filters build. The backlog sat at the readout for 3.7 s, and blocks stayed at 15 | A window from the measured build times, and faster growth of blocks | 0.45; 0.77 |
| Readout CPU | Its source was read for up to 2 s before any request was served | 256 triggers for each pass of the loop | 0.77; 0.90 |
| | Each waiting filter sent 20 probes a second, which took most of the readout | A source is probed at its own timeout | Mean of five seeds 0.92; 0.97 |
| | Blocks of 1,700 events, which a filter with a small window pulled three events at a time | A transfer is planned within the latency limit | Worst seed 0.82; 1.0 |
| Storage | A batch that waited its turn looked like an unreachable node | The timeout grows with the recent storage time | 8% assigned twice; 0 to 1% |
| | A burst of quick batches pulled that mean down | The longest recent time instead | 1%; none |

A readout's share can pass 1 in the measured 12 s, because it has paid for the buffered fragments earlier.

## What failed

**A window on the unselected events, from the queue in the round trip.** It was meant for the manager's link. The
trigger's own records filled the port, so the window closed to eight blocks. When that queue ended, it opened
and 129,000 events were assigned in 200 ms. The share stayed at 0.85, with 13% assigned twice. It was removed.

**A window from the build rate, always on.** It worked in the simulator. On real machines, builds were slow for
reasons local to a filter, and any window that takes such time for a queue limits itself
([whole-farm.md](whole-farm.md)). So the tight window applied only while a readout reported its own saturation,
until [an experiment](build-window.md) could tell the two apart.

**Any queue in the round trip enlarges blocks.** The burst of messages at the start of a run made blocks of 12
on 8 slots, and 4,665 late events at 100 kHz instead of 1,269. A queue now counts only above a tenth of the limit, and
after it has lasted: 821 late events.

**A smaller cap on the backlog's budget.** 0.25 s instead of 1 s smoothed the readouts, but left the manager's CPU at 0.83.

**A lower floor for the farm's window.** 64 or 20 blocks instead of 2,049 did not help the readout's CPU: 0.78 to 1.02 by seed.

**An entry limit from bytes over time alone** was rejected on paper. A log whose commits take 50 ms at any size would
drive it to its minimum, and make a delay into an overload. So the limit subtracts the time of the latest small
entry, and a slow commit is followed by one small entry to measure that again.

## Mistakes in the tests

- The simulator counted a link as busy when a packet was queued. A saturated readout link then reported 100%, 0%,
  0%, and I spent three rounds of tuning on the resulting oscillation. With the count corrected, five seeds gave 0.98 to 1.01.
- The first storage test accepted half of the events, and decided 1.45 of its capacity: the rejected ones ran ahead.
- Three cases were changed before they first passed. The manager's cost went from 100 to 20 µs an event. The etcd
  case went from accepting all events to 2%, because a batch's record is then unavoidable, and to a commit time of
  0.2 ms, which its capacity ignores. The readout's cost was split evenly between its source and its responses.
  The first table's etcd row is of the first version.

## Left

A saturated rack uplink has no node that reports it. Its sources look slow, blocks that wait for a slow source use
no build credit, and so the backlog sits in the filters. Busy then says `build`.
Three limits at the manager did not help: no credit for waiting blocks, only two builds once a filter's mean build
is late, and only two once its oldest is. Each left 0.52 to 0.87 of the uplink's capacity in six runs of 4 s. With
TCP pulls the same scheduler decides 0.85 to 0.97, so the cause is in the puller.

## The manager's link needs a longer measurement

After the fixes of lost data, `manager_link` decided 0.895 of its capacity, against the limit of 0.9. I first suspected the longer
status messages. But the test judged one window of 12 s, and that window is noise at this level:

| Build | Seeds 1 to 9 below 0.9 in that window | Seeds 1 to 4 over 120 s | Their 40 windows of 12 s |
|---|---|---|---|
| 96d4b4e | 4 | 0.905, 0.910, 0.902, 0.908 | 0.880 to 0.931 |
| 16932e2 | 3 | 0.910, 0.905, 0.904, 0.904 | 0.872 to 0.930 |

The other tenth of the link carries statuses, heartbeats and packet headers, which the capacity omits. Any change of a message
draws the window again, so the test passed or failed by chance. It now overloads this resource for 244 s, with the same limit and seed.
A tester (model), deletion part, confirmed the figures, and pointed out that a long mean hides the start of an overload. So the 16 s case stays,
with its limit on second attempts and a floor of 0.86.
