# Resynchronizing without an operator, and the recorded fraction

## Problem

A front end that misses one trigger numbers every later fragment wrongly. All events were then stored
incomplete, without selection, until a person ran `ctl resync`. The dead time showed nothing of this loss.

## When to resync

| Evidence | Verdict |
|---|---|
| The alarm `readout_desynchronized` | It is sampled once a second, and the target is 0.3 s of events. Not built |
| One desynchronized fragment | A single wrong stamp would stop the whole detector. Not built |
| The readout compares stamps | It would not wait for storage, but a readout gets only the stamp of the last trigger in each manager status. Not built |
| 8 committed desynchronized events, and no later valid fragment | Chosen. It needs no message. The price is that detection takes one event's whole latency |

Only the last event of each block is examined, because a lagging counter spoils that one too. Events below
the last reset are ignored: they can commit seconds after it.

The request is the same ledger record as an operator's, so the races with a stop, a pause and a failover
have the same solution. The rate limit is not stored. A new manager waits the minimum interval of 1 s.

A fixed interval would cost a broken front end's run 5% dead time forever. Giving up after three attempts
would need an operator after the repair. So the interval grows by 4, up to 1,024 s: 9 resyncs in the first hour.
Since such a source [holds the trigger](failed-sources.md), the cap is 64 s: the wait is now dead time.

The planted bug `stale_resync_evidence` survived my first test. Valid fragments after the reset cleared the
false evidence within the interval. Only in a pause does it cause a second resync, so the test now pauses.

## Measurements

`bench/failures/measure_detector.py missed_trigger`, with four sources, on a 32-core host that also had other
work. The target is 0.2 s of dead time and 0.3 s of incomplete events at 100 kHz.

| Rate, fragments | Load average | Median latency of all events | Dead time of the resync | Incomplete events |
|---|--:|--:|--:|--:|
| 100 kHz, 2.5 kB | 275 | 1.16 s | 0.85 s | 0.97 s |
| 100 kHz, 200 B, three runs | 143 | 0.42 to 0.46 s | 0.35 to 0.44 s | 0.47 to 0.73 s |
| 20 kHz, 200 B, on 3 cores, three runs | 21 | 26 to 32 ms | 46 to 62 ms | 0.14 to 0.17 s |

The runs at 100 kHz miss the target on an overloaded host, where most events missed the latency limit too.
Six more on 3 cores did not hold the rate, and ended before any resync. None has been made on an idle host.
Three later runs at 100 kHz and 250 B, with a raised priority, met it: 54 to 58 ms of dead time, and 0.14 to 0.16 s of
incomplete events.

On 89 machines with 1,500 filters, two resyncs cost 0.31 and 0.23 s, although commits took 10 ms. The same rate and
selection time with 60 filters on one host cost 56 ms. The manager sent the start and the end of the hold to every filter,
which takes 150 ms each time and nearly fills its link, although only readouts use it. It no longer does, and the reset now
shares an entry with the last trigger count. I have not shown that these messages were the cause. The manager's log
therefore says what each resync waits for. The next resync on 84 machines (3447061) cost 0.18 s, of which that log charged 0.14 s to
the wait for the hardware.

## Sources whose readout knows the stamps

A small source with `add_triggers`, whose stamps stay wrong until a `RESYNC`, showed two faults at 500 Hz with a
`source_timeout` of 2 s. Its readout discards such fragments, so no outcome says `desynchronized`.

| The source answers | Before | After |
|---|---|---|
| Every type | No resync. It went down after about 1,280 incomplete events, and held the trigger until the run ended | 112 to 132 incomplete events, and 0.12 s of dead time |
| 1% of the triggers | The resync waited 2.0 s for the discarded fragments | 0.13 s |

The readout now reports any source whose fragments keep contradicting their triggers. Once the trigger has stopped, that
source's last events wait only `gap_timeout`. A source that answers every type needs 64 wrong fragments in a row, and not 4.
By arithmetic, one that misnumbers 70% at random would otherwise look desynchronized a quarter of the time, and no resync repairs that.

An optional source of a rare type that no resync repaired was never masked. Its fault took 3 s to show, and the complete events
of other types counted as its recovery after 1 s, so it cost a resync every 3 s. Such a source now recovers only when its readout
has verified fragments since the reset.

## The recorded fraction

`accepted + rejected` is not the number of complete events: under a mask, the selection still rejects 99 in
100. A run without its calorimeter would have shown 99%. The masks alone do not give that count, so the
checkpoint and the run summary each gained one counter.

The trigger counts vetoes in total, and dead time by reason. The reasons share the vetoes in proportion to
their time, which is right on average while the offered rate is constant.
