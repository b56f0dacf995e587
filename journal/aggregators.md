# Aggregators

## Problem

The flat design holds 100 kHz with 1,500 filters on 60 machines. The manager's machine then sends 12,400
assignments and 1,500 statuses and receives 17,000 reports a second, each with a bare TCP acknowledgement.
Its tunnel thread is 60 to 81% busy, against a target of 70%, and commits slow from 11 ms to between 18
and 45 ms. The cost is per packet, and the messages are small, so merging them removes most of it.

## Options

Only the first was built. The others were rejected on paper.

| Option | Reason |
|---|---|
| **A layer below the roles, with the direct connections kept** | Chosen. The roles do not change, and the fallback is the flat design, which is known to work |
| Filters connect only to aggregators | The manager would learn of a filter's death from the aggregator, and a dead aggregator would look like 150 dead filters. A second path needs a second aggregator |
| Heartbeats or acknowledgements per hop | They miss an aggregator that reaches only one side, unless it reports on its other side, which is vouching for it |
| Acknowledgements only on later messages | A filter gets an assignment every 120 ms, and is hedged after 90 ms. So a bare acknowledgement follows after 11 ms. It costs the manager 33 bytes in a batch, but the filter and the aggregator a packet |
| A buffer for frames that arrive after a gap | Dropping them needs no code. The price: when the first relayed frame overtakes the last direct one, it is 45 ms late and the filter stays direct for up to 1 s |
| An aggregator that also schedules | A second scheduler, with state that cannot be sent again |

Ordinary frames on the direct connection carry no sequence number: every earlier frame is acknowledged or
precedes them there, so the receiver only counts them. A frame is repeated at most once, and a probe is
sent at most once a second, so an overload cannot multiply messages.

The direct connection becomes idle, and TCP's keepalive closes an idle connection after one lost probe.
That would have reassigned a healthy filter's blocks, so filters send a `Keepalive` frame there, 330 a
second from 1,500 filters.

The manager's model takes the cost of one read or write. `RelayTransport` divides it by the mean number of
reads and writes that one batch replaces, so the report interval and the block size follow. In the model
of `tests/aggregator`, with 8 messages per batch, the cost falls by a factor between 6 and 9. That model
has a fixed cost per batch; the value in a real manager was not read.

## Races

`tests/aggregator` runs the real protocol on simulated links, with 32 seeds. Every message must arrive
once, in order, on its own connection, and within 60 ms.

| Race | Planted bug | Found as |
|---|---|---|
| The aggregator pauses or reaches one side | No timeout | late message |
| The old path delivers after the new one | No check for duplicates | wrong order |
| It delivers after the filter has reconnected | No check of the session | stale message |

## On one host

`bench/rates/measure_aggregators.py`, production_farm.toml, runs of 17 s. Other work kept the 32 cores
overloaded, by a different amount in each run, so **the rows are no controlled comparison.** Segments are
all TCP segments at the managers' node ports, in both directions. The last three rows had `nice` 0.

| Offered | Aggregators | Segments/s | Managers' cores | Dead time | p50 | Block | Assigned twice |
|---|---|---|---|---|---|---|---|
| 30 kHz | 10 | 7,500 | 0.9 | 0 | 141 ms | 8 | 0 |
| 30 kHz | 0 | 15,300 | 0.7 | 1% | 1.3 s | 28 | 1.3% |
| 100 kHz | 10 | 17,600 | 0.6 | 65% | 6.2 s | 73 | 2.9% |
| 100 kHz | 0 | 24,300 | 0.7 | 15% | 1.7 s | 47 | 0.2% |
| 100 kHz | 10 | 17,300 | 0.7 | 52% | 3.8 s | 51 | 3.9% |
| 100 kHz | 0 | 17,500 | 0.6 | 47% | 3.6 s | 51 | 3.4% |
| 30 kHz | 0 | 17,000 | 0.4 | 42% | 2.5 s | 41 | 5.5% |
| 30 kHz | 10 | 21,400 | 0.7 | 4% | 1.1 s | 20 | 1.7% |
| 100 kHz | 10 | 16,500 | 0.4 | 65% | 7.7 s | 72 | 3.7% |

Only the first run had enough processor time. Its segments are near the 5,000 batches a second that ten
groups allow, and the ten aggregators took 0.9 cores together. No run shows a gain in the manager's CPU.

When processes wait longer than 45 ms for a core, frames time out, echoes are late, and messages stay on
the direct connections. Aggregators then gained nothing. Two pairs of starved runs at the same time, with 300
filters at 20 kHz, had 7,100 and 3,300 segments a second with two aggregators, and 5,600 and 3,800
without.

## On 84 machines

16 sources of 1 kB, 1,500 filters, and ten aggregators on filter machines. The 25 s runs (10e7b98) and the 60 s runs
(37ac61e) had different machines. No run had dead time.

| Offered | Aggregators | p99, ms | Mean commit, ms | Manager's tunnel | Its main thread |
|---|--:|---|---|---|---|
| 100 kHz, 25 s | 0 | 265 | 22 | 63% | 30% |
| | 10 | 234 | 13 | 50% | 41% |
| 100 kHz, three runs of 60 s | 0 | 410, 545, 342 | 23 to 30 | 68 to 72% | 32 to 33% |
| | 10 | 285, 317, 285 | 14 to 15 | 59 to 61% | 37 to 42% |
| 137 kHz, 25 s | 0 | 410 | 43 | 82% | 38% |
| | 10 | 499 | 34 | 80% | 44% |

At 100 kHz they removed 60% of the packets of the manager's machine. Its tunnel thread fell much less, because it batches
better when it is busier. At 137 kHz they removed only 14%: a sampled aggregator's machine was 17% idle, so most traffic
presumably went back to the direct connections. The 60 s runs of the two designs were not alternated.

## A saturated manager kept its filters direct

In one run on 90 machines (a6b73cc), 95% of the events were late for 45 s, until a fault replaced the manager. The p99 then
fell from about 600 to 220 ms. The filters' logs showed that they had left their aggregators in the first seconds, and had
not returned. A probe had to come back within 22 ms, and the direct messages kept the manager's round trip above that. The
state sustained itself. It probably explains the result at 137 kHz above too, which I had blamed on busy aggregators.

A longer fixed deadline would keep filters on a slow aggregator. So a filter now probes both paths, and changes if the
aggregator's is not much slower. For 2 s its timeout follows the measured round trip, until the others have changed too.
`RelieveSaturatedManager` failed for all 32 seeds before that, and passes.

## Where they run

Single runs of 18 to 30 s at 100 kHz. Rows in one group had the same machines.

| Group | Aggregators | Events per block | p50 / p99 / p99.9, ms | Write to etcd, ms | Manager's tunnel |
|---|---|--:|---|--:|--:|
| A | None | 8 | 196 / 386 / 526 | 19.8 | 85% |
| A | None, and no report at a block's deadline | 8 | 189 / 276 / 338 | 11.3 | 71% |
| A | None, on a manager with 25% steal | 11 | 310 / 520 / 617 | 40.9 | 76% |
| A | 5, on machines of their own | 7.5 | 167 / 340 / 595 | 6.8 | 31% |
| A | The same, with a fixed block size | 8 | 170 / 252 / 339 | | 38% |
| B | None, with one report for each block | 8 | 214 / 299 / 349 | 22.6 | 74% |
| C | 5, on machines of their own | 4.6 | 163 / 253 / 293 | 11.9 | 46% |
| C | **20, on the filters' machines** | 8 | 185 / 247 / 274 | 10.1 | 48% |

Without aggregators, an event crosses the manager's busy tunnel five times, which took about 65 ms in all. Even one report for each
block left that thread above 70%. Aggregators need no machines of their own. They also had an effect that I had not foreseen: a
cheaper manager chose smaller blocks, and so doubled the readouts' requests. The block size now has a floor for those.

Datagrams between filters and manager would save the acknowledgements, about 45% of the packets, without further processes. They
were not built: a full socket would turn the manager's overload into losses and repeats.

## Decision

A farm of 1,000 filters or more has 20 aggregators by default, and the configuration puts each on a filter's host, so an
operator places nothing. The number and the ranges of 25 filters are constant, so that adding filters moves no aggregator.
Smaller farms, and `cluster.aggregators = 0`, keep the flat design. On one host, where a packet is cheap, aggregators only
cost: two more cores for `production_farm`, and 9 ms of the median, in one pair of 10 s runs.

Three runs of 60 s with that default (2552c5e) had a p99 of 238, 236 and 406 ms, and the manager's tunnel at 44 to 57%. At 137 kHz
on the same machines, its packets tripled and the tunnel was 82% busy, so most filters had gone direct again; the p99 was 628 ms, against 404 ms
for the flat design on other machines. Aggregators on the filters' two cores are probably too slow there. That was not traced.

## Removal

Slot pools leave few filters that report to the manager, so there is nothing left to merge. The role, the relay layer and their two messages were
deleted; commit 35c09291 has them. That also ended the restart of unlisted aggregators at a reload ([13.8](bugs/13-08-unlisted-aggregators.md)).

- A notice in a ledger can name an aggregator, so the role value 6 keeps its name. No busy cause ever named one.
- A recorded configuration is converted where it is read, and its text too, because a replay parses that text again as a live file.
  The ports of such a record may differ from those of its run; nothing connects to them.
- A live file that lists aggregators is refused. Ignoring them silently would either keep dead ports reserved for ever, or move the nodes that follow
  them in a `[[host]]`, and an etcd member has its peer port in its data.
