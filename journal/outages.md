# Taking data through an outage

## The problem

A buffer held 2 s. An outage of the farm, of storage or of control cost its length minus that, as dead time: 2.3 s for three power losses
of 2 s on 84 machines. A larger `buffer_time` was the only remedy. It allocates all memory at start, delays busy in every overload, and does not
keep events timely: with 40 s, 72 to 82% of the events after an outage of 20 s were late, until the backlog was gone 80 s later.

Figures are from the farm simulator with trigger hardware at 80% of the named resource, unless marked.

## When a buffer may grow

| Option | Why not, or why |
|---|---|
| Whenever no release has come for a while | An overload with a long selection or slow storage releases in bursts too. And without storage, releases go on |
| The manager grants it | It is one of the nodes that fail |
| **The manager reports a failure that it has evidence for, or is silent** | Chosen. Nothing else was needed for a control outage: credit never passed through the manager, and the trigger node records on its own disk |

The limit is the usual one plus an *allowance*: the fragments that arrived since the last release before the outage. Counting from that release makes the
detection's delay free. The allowance only shrinks afterwards, so an overload meets the usual headroom. A limit of "30 s while in an outage" would have let
each short failover during an overload admit another buffer's worth.

My first version still grew in one overload. With the manager's link at twice its capacity, statuses and commits come over 400 ms late, and the
median latency rose from 5.4 to 12.8 s. A manager that has called itself saturated must now be silent for 1.2 s, and the median is 5.4 s again.

The generator's triggers reach no source before their commit, so they wait in the trigger node, and arrive at once afterwards. The trigger does not
charge them to the credit until the readouts have caught up, and a readout counts that time as part of the outage.

## The memory

Credit is a promise, so memory is allocated before it backs any, one chunk at a time on the readout's thread. The readouts of a host share no state:
each reads the host's and the cgroups' available memory after every megabyte, and leaves a quarter. A fixed share for each would need the launcher, and would ignore
what else runs there. The reserve of the base is lent last, because it is never returned. The extension is returned from its end, where the newest part of the
backlog lies, so all of it stays until the drain ends. I did not measure at which rate one thread's allocation falls behind; 10 GB/s is certainly beyond it.

## Without storage

Three things stopped the rejections: the manager assigned only what storage had room for, a filter without storage reported itself as blocked, and a
kept event holds the memory of its whole block.

| Option for the kept events | Why not, or why |
|---|---|
| Keep their blocks in the filters | At 1% kept, most blocks of 100 events have one |
| Copy them out of their blocks | A second layout of events, and still a bound: 20 s at 5% is a second of all data |
| **Cancel them, and select them again later** | Chosen. The readouts hold them anyway, and the manager needs no state: it moves its cursor back. It costs 1% more selections. A selection that is not deterministic can lose accepted events in this way, as in any retry |

A release lists 512 gaps, and 20 s at 100 kHz leave 20,000. Readouts remember what earlier releases said, so during this outage each lists the latest gaps instead of
the longest intervals. The count of gaps no longer forces oldest first: it would have made every event late after the return, and the buffers' own fill says the same directly.
Outcomes continued at 0.96 to 1.02 of the trigger rate throughout, also with 1,500 filters at 110 kHz, and the deferred events were decided within 3 s of the return.

## The drain

The rule that a backlog goes first after 8 s made a long drain all late, and I removed it. The order does not change how many events a lost readout
costs; only the throughput does. So the drain had to use the spare capacity, which exposed four defects.

| Defect | Fix | Effect by itself |
|---|---|---|
| The minimum share was a tenth of the events that the filters *hold*. Behind full links, a queue raised that count, and whole blocks exceeded it: the backlog took 22% of the throughput, so the queue never cleared | A tenth of the *assigned* events | With the next row: 97% late events became none. This was [the open bug of full links](bugs/new-drain-through-full-link.md) |
| One late event during a drain counted as an overload, which lasts until the backlog has shrunk by a tenth: 8 s | With a backlog, only growth for 4 s, or busy, is an overload | Not measured alone |
| Events that are being built counted as occupying slots | The backlog may queue for 2.5% of the limit, and for a tenth of the slots | The first: 0.70 to 0.92 of the spare capacity behind full filter links. The second: 0.71 to 0.89, with 2 filters of 8 slots |
| The window grew until outcomes were slow, and overshot | It grows with the cube of the headroom | 0.16% to 0.01% late events behind a full readout link |

| Queue for slots, power of the headroom | Slots, 15 filters | Slots, 100 filters | Filter links | One readout's link |
|---|---|---|---|---|
| 0, 1 | 0.97; 0 | 0.94; 0 | 0.70; 0 | 0.94; 0.42% |
| 2.5%, 1 | 0.99; 0 | 0.99; 0 | 0.92; 0 | 0.93; 0.16% |
| 10%, 1 | 0.99; 0 | 0.99; 0 | 0.97; 0.19% | 0.93; 0.01% |
| 5%, 3 | 0.99; 0 | 0.99; 0 | 0.97; 0.42% | 0.94; 0 |
| **2.5% and a tenth of the slots, 3** | 0.99; 0 | 0.99; 0 | 0.93; 0 | 0.94; 0 |

Each cell has the share of the spare capacity and the late fresh events, as the mean of three seeds. The new minimum first starved a backlog of incomplete events
after a failover, when no fresh event gave it a turn; 2 of 1,500 simulator seeds found that.

A filter kept each report until one interval around all its events was released. In a drain, a report has fresh and old events, so it stayed until the drain's end, and
a failover repeated them all. Reports are now released by attempt.

## What is left

Where the fresh events are near the limit anyway, the window stays small. On a host with a load average of 160, the drain got 0.42 to 0.48 of the spare slots.
Those two runs had a raised priority and no dead time, and recovered after 10.3 s (filters) and 2.2 s (control). Three earlier ones ran at once without it, at a load average of 180, and cost 2.9 s of dead time for the filters, 5.7 s for storage and 26 s for control.
In the last two, every event was late before the failure, so the farm was overloaded already. All audits were clean. [The manual](../docs/reference/failures.md#long-outages) has the runs on a machine of their own. None had 400 sources.
If the filters' links are the bottleneck, incomplete events cross them three times, drain at only 5% of the trigger rate, and make up to 1% of the fresh events late in the first seconds.
