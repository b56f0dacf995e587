# Draining a backlog behind fresh events

## The problem

Events were assigned oldest first. At 80% load, a stall of 1 s then made every new event late for 3 to 4 s more. On 90
machines at 100 kHz (a6b73cc), new events were late for 1.9 to 7.2 s after a failed machine had returned. With storage
limited to 1.5 times its usual rate, a readout that was down for 2 s cost 33 s of dead time in a run of 60 s.

Figures are from the farm simulator, one run each, unless marked. [docs/scheduling.md](../docs/internals/scheduling.md#after-a-stall)
has the resulting rules. Oldest first remains the order of an overload, and 08d9f5d is a commit that has no other.

## What had to be freed first

The readouts already released events out of order. But several limits counted from the oldest undecided event, which
now stays undecided for a minute or more. I found these by reading every use of `decided_below`.

| Limit | Effect during a drain | Now |
|---|---|---|
| A release listed the oldest 32 or 512 gaps | The backlog's own gaps use them up, so no fresh event is released | It lists the longest decided intervals |
| The trigger and the manager kept each record after the oldest undecided one | 48 MB a minute at 100 kHz, all sent again at a failover | Decided spans keep only their luminosity block |
| The manager's event table, and its scan after a failover | The same size, and a lookup for each event | Decided pages are freed and skipped |
| The assignment window, and the generator's extended credit | They end inside the decided events | They count undecided events |
| The `stall` alarm | Critical for the whole drain | Silent while the backlog gets outcomes |

## How much the backlog gets

Fresh events go first, but a block cannot be preempted, so the backlog must not take everything that is idle. I built two
limits. The *slot rule* gives a block only to a filter that has free slots for it. The *window* bounds the backlog's events
in the filters: it grows with each outcome that is well within the limit, and shrinks with each that is near it.

All filters pause for 1 s at 80% of the named resource. Each cell has the late events after the stall, in seconds of
triggers, and the share of the capacity that is used during the drain. Shares above 1 are events that were built earlier.

| Variant | Slots, 15 filters | Slots, 100 filters | Filter links | One readout's link |
|---|---|---|---|---|
| Oldest first | 4.13; 1.00 | 3.07; 1.00 | 3.27; 1.04 | 3.02; 1.11 |
| Fresh first, no limit | 0.03; 1.00 | 0.01; 0.98 | 0.11; 1.00 | 3.48; 1.01 |
| Only the minimum of a tenth | 0.00; 0.92 | 0.01; 0.89 | 0.00; 0.89 | 0.01; 0.99 |
| Slot rule: half of the filter's slots | 0.00; 0.93 | 0.01; 0.90 | 0.00; 0.95 | 2.97; 0.97 |
| Window | 0.00; 1.00 | 0.01; 0.98 | 0.06; 1.00 | 0.01; 0.99 |
| Both | 0.00; 0.93 | 0.01; 0.90 | 0.00; 0.95 | 0.01; 0.98 |
| **Chosen: the window, and slots for half of the block** (a later build) | 0.04; 0.99 | 0.00; 0.97 | 0.00; 0.95 | 0.15; 0.99 |

I had expected the slot rule to matter most. It sees no shared resource, so only the window protects a readout's link. The
slot rule matters at 1,500 filters, whose blocks always have 8 events. Asking for 4, 2 or 1 free slots there gave 111, 120 and
128 kHz during the drain, with about 0.08, 0.15 and 0.28% of the fresh events late. "Half of the block" is 4 there, and 2 in a small farm.

The late events that the filters hold at the end of a stall count as backlog too. At first they did not, and the manager added
a tenth on top of 42,000 events in 12,000 slots.

## When to return to oldest first

The design said: while busy is raised or a buffer is nearly full. But after a 2 s outage both are true, so the details
decide the recovery. All managers of the whole farm are down for 2 s; the time is from their return until new events are timely.

| Rule | Time | Dead time |
|---|--:|--:|
| Under 14% free, until the backlog has shrunk by a tenth; filters get all their credit | 2.8 s | 0.82 s |
| Under 6% free, and only then; no filter gets a queue of over 25 ms | 1.0 to 1.2 s | 0.78 to 0.81 s |
| **The same, under 3% free** | 0.8 s | 0.78 s |

Dead time does not depend on the order, because any commit frees the same memory. Only throughput counts.

## A stall or an overload

An overload needs large blocks, and gains nothing from reordering. My first version reordered for a second, and then looked at
whether the backlog had shrunk. A saturated readout then counted as silent, probably because it had to catch up at once, and busy
named the wrong reason for 6 to 37% of the dead time, against 1 to 7%.

| Sign of an overload | Result in five seeds of that case |
|---|---|
| The last block was assigned at over half the age limit | One as before. Large blocks are assigned too rarely |
| **Outcomes kept arriving while the late event waited** | Four as before. Since then, the start of a run counts as no stall either |

A shortage that began with a stall still becomes an overload if it lasts. That took 1 s at first. On 85 machines, all events were
then late again for 2.8 s after the control machines had returned, which matches the 2 s for which an overload is held. It takes 4 s now.

## Three causes that were not the order

| Symptom, in the whole farm | Cause | Recovery before and after |
|---|---|---|
| Blocks of 30 to 39 events, and 9,500 events hedged, after a readout's outage | Builds that had waited 1.5 s entered the cost model. They are now left out, and their wait causes no hedge | 1.1 s, 0.6 s |
| Some filters had a queue of 160 ms while others were idle | Events that waited for storage counted as work for the slots. Measured together with counting held events as backlog | 1.9 s, 1.0 s |
| 25,000 late events were assigned in the 0.1 s after the trigger reconnected | I had limited deferrals to one in 5 ms, to save a scan. Records that arrived in between counted as fresh | 1.0 s, 0.1 s |

Keeping only a quarter of the fresh events' slack, instead of half, helped the slot-bound farms by 0.2 to 0.5 s. It made the
readout's link worse in 7 of 12 seeds, and I dropped it.

## Incomplete events

They never go oldest first. They wait for storage alone, so more of them in the filters would only take the fresh events' memory.

At 7.7 MB/s, one event of 1 MB costs a node 130 ms of its limit. Accepted events therefore missed the latency limit even
without a fault: 61 events were late in 60 s. No priority can mend that, so the limit became a token bucket of eight batches, and
none was late. The limiter could already pass one group of 16 MB at once, so the peak load on a disk is about what it was. A disk that really takes
130 ms for an event would still make accepted events late.

`production_filters.toml` with 40 sources, a silent readout crash of 2 s, about 640 incomplete events, 60 s:

| Variant | Dead time | Late events after the first second | Accepted events, p50 / maximum |
|---|--:|--:|---|
| **Chosen** | 1.41 s | 0 | 103 / 228 ms |
| No token bucket | 1.41 s | 291 | 252 / 781 ms |
| Incomplete events may use the tokens | 4.10 s | 2,897 | 26 / 35 s |
| The manager assigns oldest first | 1.41 s | 0 | 104 / 228 ms |

The last row surprised me: 15 filters of 384 MB hold the whole backlog, so the storage rule does all the work. The manager's
window matters when they cannot, as with the 8 MB of `test_backlog.py`.

A batch may now wait a minute for credit, and a filter reports a node as blocking after 1 s of silence. So the node sends
heartbeats. My first version sent three a second to each waiting filter, which at 1,500 filters is a quarter of a storage
machine's packet rate. Their interval now grows to 10 s. With storage limited in the same proportion, the whole farm
is timely 0.4 s after the readout's return, accepted events included, while 58,000 incomplete events drain at 500 a second.

## What is left

Where fresh events are near the limit anyway, the window stays at its tenth. On 85 machines, a backlog of 200,000 events had not
drained after 11 s, and 1 to 3% of the fresh events were late meanwhile. A readout that fails in that time also loses the
backlog's fragments: 13,198 events there. Oldest first would have decided them within 4 s.
