# The scheduler after slot pools: what went, and what had to stay

## The problem

[Slot pools](slot-pools.md) were added on top of a scheduler that was built to hide early binding. A review expected that they make its block budget,
slot estimates, ranking by finish time and report deadlines needless. They also made four generated farms much worse, of which two collapsed.

All figures are single runs of the farm simulator. The tuning set is seeds 7001 to 7060 of `bench/farms`, each for 6 s at 0.97 of the rate that 35c09291 was rated at.
Latencies are p99 / p99.9 in ms. For several farms they are geometric means. Differences of a few percent are noise.

## Deletions

| Removed | With it | Without it | Result |
|---|---|---|---|
| The estimate of when slots become free, and the ranking by finish time. A pool's rank is now its selection time plus its work | 59 farms, 35c09291: 131 / 162; 7 miss a limit | Unpooled: 131 / 165; 7 miss | Deleted |
| Free slots in the block size | 4 farms with long selections, unpooled: 206 / 250 | 201 / 243 | Deleted |
| The second fit of a block to the slots | The same | No change | Deleted |
| The selection's deviation in the rank | The same | 205 / 247 | Deleted |
| Report deadlines | The same | No change | Deleted |
| The block budget, replaced by 15% of the latency limit | 15 farms: 137 / 163; none misses | 133 / 157; 3 miss. Farm 7039, with a selection of 110 ms, goes from 223 / 247 to 233 / 258 | **Stays** |

The estimates mattered only while 1,500 filters reported every 150 ms. Farms that stay unpooled have a short selection, or few filters, so their reports are fresh.
A large farm with a long selection *and* slow links is the exception, and the generator draws none.

A constant budget is better on average, so the budget is probably too large for short selections. But real hosts need those large blocks ([slot-scheduler](slot-scheduler.md)), and the simulator cannot judge that.
I did not try to remove the build window, the probes or the slow start of the block size.

## Where pools did harm

| Farm | 35c09291 | First pools | Cause | Cure | Now |
|---|---|---|---|---|---|
| 7005 | 127 / 141 | 4,059 / 4,080 | Two members with a tenth of the link rate built as many blocks as the others | A builder is busy for three times its *own* transfer time | 96 / 106 |
| 7020 | 173 / 208 | 414 / 498, with blocks of an eighth of the slots | 12 slots gave blocks of 2 events, and 150 requests each | A block is large enough that members spend a quarter of their time on requests | 170 / 210 |
| 7012 | 152 / 203 | 4,476 / 4,591 | An event takes 3.4 ms on the link, and 27 in a slot | Unpooled | 149 / 195 |
| 7006 | 199 / 245 | 254 / 285 | A round trip of 4 ms, and 170 kB for an idle TCP connection | Unpooled | 201 / 245 |
| 7014 | 132 / 153 | 229 / 265 | It started pooled, with a round trip of 16 ms, and the backlog lasted | A small farm pools only after its first build | 135 / 157 |
| `random_loss`, 1 MB events | p99.9 under 116 on 6 seeds | Over 250 on 2 seeds | The first events crossed lossy TCP before the selection was known to be short | The same | Under 134 |

The rows for 7005 and 7020 were cured together, so their shares of the gain are not known.

A run also began while pools were still forming, since 1,500 layouts take 150 ms. `ready` now waits for them. Together with the new rank, that took the overhead of a 2 s run at 137 kHz from 130 to 56 ms at p99.9.

**A farm of over 256 filters ignores its round trip.** On 54 machines, a queue at the manager had ended pooling. All 1,500 filters then reported, which kept the queue.
Pooling must not depend on a time that unpooling lengthens.

`full_events.toml` on tunnels must stay unpooled: pooled, it decides 1,000 of 2,400 Hz. Its blocks of 2.5 events were mostly requests.
Letting the bytes take as long as the requests gave blocks of 4, and 226 / 272 instead of 249 / 408. The remaining late events are in the first 0.3 s.

## Unseen farms

`bench/farms/rate_farms.py --seed 8101 --count 30 --duration 6s`, before the rule for slow members: both builds have a median of 0.95 of the ceiling. 26 farms are within 3% of 35c09291, or better.
Four are lower: 8128 by 4%, 8121 by 7%, 8127 by 24% and 8126 by 38%. One or two late events decide the last three. At 0.97 of their old rates and with three other seeds, 8126 and 8127 have
the same latencies in both builds: 35c09291 misses a limit in all 6 runs, and this build in 3.

## Slow members

With 10 of 30 filters at 0.4 of the speed, the dispatcher gave them their full share. It has no clock and sees no verdict. But the slots that a filter uses, summed over the pool's events
and divided by its grants, are its mean time (Little's law). That needs no message, and joins what all builders know.

| p99 at | 1,500 Hz | 2,400 Hz | 2,900 Hz |
|---|--:|--:|--:|
| 35c09291 | 177 | 194 | 244 |
| No preference | 261 | 260 | 259 |
| Slow members last | 112 | 163 | 250 |

## Reports

A builder sent one message for each of its 30 attempts. One message for all of them took the manager at 137 kHz from 93,000 to 13,500 of these a second, and from 0.39 to 0.24 of a core in the model.

I expected that to cure the overloaded link of the manager too. It did not (89.0% of the capacity), because there a filter holds one block. Its reports were due every 250 ms although they queued for longer.
An interval of up to 750 ms gave 90.8%. But with so few packets, a lost report made 3 filters look silent in 34 s, and allowing for one delayed the hedge of a dead filter too long.
So the interval is at most 375 ms, which gives 90.2%.

## Twice the rated rate

Runs of 2 to 4 s decided 473 Hz for `incast` (its links), 1,501 for `production_filters`, 152 kHz for `production_farm` and `slow_manager`, and 22.8 kHz for `production_tail`, which is in time at 23.
`thousand` on the model of one host decided 18.7 kHz of 24, and 17.0 of 34. It assigned 6 to 7% of its events twice, against 1.8% in 35c09291 at 24 kHz. While it stayed pooled for its first transfers, it decided only 15.3 kHz.

## What gained nothing

| Tried | Result |
|---|---|
| Spare events for the filter whose last grant is the oldest | 6 farms: 141 / 167, against 141 / 166 |
| Spare events from a quarter of the queue | 141 / 167, against 141 / 168 |
| A large pool averages its selection time over more events | Worse: the overhead's median on tunnels rose from 34 to 49 ms, probably because the first estimates lasted |
| Pools within 25% of the farm's mean count as equal | No change |

`production_filters` at 0.90 of its slots has an overhead of 22 ms, and 56 to 58 at p99.9, so **the goal of 50 is missed**. At 0.95 no event was late in 8 s. Spare events only from a queue that is 2.5 times as long
gained 9 ms, and blocks of 3.6 instead of 6 events another 4. I took neither. Real hand-overs are slower than the model's, so they need the spare events, and a real host pays for the requests.

## 5,000 filters at 1 MHz

`bench/farms/scenarios/megahertz_farm.toml` had a latency of 96 ms, 194 at p99.9, and no late event in a run of 1 s. The manager took 0.28 of a core.
**That assumes 0.2 µs of the manager for each event.** With the model's default of 1 µs, the manager is saturated. The code is no better than the default: a profile of the simulator, on a busy host, charged about
1.6 µs an event to accepting, sorting, writing and applying verdicts that arrive in random order. So the rest of the design holds at 1 MHz, but the manager did not yet; see [verdict-cost](verdict-cost.md).

A new manager reached 10,000 filters a second, which is 500 ms for 5,000. It now reaches all within 150 ms. After a kill, the takeover took 30 ms, 200 ms' worth of events were late,
and new events were timely 0.4 s after the kill.
