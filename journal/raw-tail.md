# Triggers without a record: agreement, a lower bound, and raw fragments

## The problem

When the trigger hardware lost power, a vote of the readouts chose the run's last event. It followed each front end's counter through its last 1,024
fragments, and had a rule for each fault pattern that a tester (a model) had shown: a misnumbered fragment, a stale stamp, a jump by 1 at the last record.
Each rule opened a gap elsewhere. At 35c09291, 6,000 triggers gave 5,999 outcomes in one script and 6,001 in another, both with a clean audit. A plain
power loss gave 17,999 for 18,000, and the block was not even `UNCERTAIN`, because that flag is a share of 0.1%. Without records, a jump of 16 and a restart
of the trigger node gave 6,640 outcomes for 6,624 triggers.

## What no design can know

Each pair of histories leaves the same records, counters and fragments.

| One history | The other | So |
|---|---|---|
| N triggers | N + 1, and the last one's record, count and fragments are lost | The count after a power loss is a lower bound |
| All front ends jump by 1 | One more trigger, whose fragments are all lost | A number that no source has cannot be counted |
| All front ends miss trigger k, without a record | Trigger k did not fire | Later events have the next trigger's fragments. Each is of one trigger, and the block is marked |
| The counter jumps by 1 before a stop, without records | One more trigger, whose fragments are all lost, or all front ends lag | The run takes the lower count, and is marked |
| One of two stamps is wrong, without a record | The other one is | The event has no source, and both fragments are saved raw |
| A fragment is lost | It arrives after any given timeout | The event is incomplete, and the fragment is saved raw if it comes |
| A record is lost, and a source with `trigger_types` owed no fragment | It owed one, which is lost | The source is listed as missing. A source with `add_triggers` was never asked, so there is nothing to save |

## The count

| Option | Verdict |
|---|---|
| End at the last record | Simplest, but the hardware fires its whole credit while the trigger node is down, up to 20 s of events. Hardware without records would lose its last 20 ms at each power loss |
| Go on while all sources agree, and end at the first gap | One lost fragment among 400 sources sends the whole rest to the raw tail |
| Take the highest number on which all sources agree | A common jump of the front ends adds events |
| **Go on while some source has the next number with a later stamp, and end at the last event on which all agree** | Each counted event has a stamp of its own, so the count cannot exceed the triggers unless a stamp is invented. 25 lines instead of 226 |

The search now ascends, in pages of 4,096 stamps. A credit of 2 million events takes 500 rounds of 40 ms with 400 readouts (computed, not measured), and the
filters decide the earlier pages meanwhile.

During a run, a count without a record waits for a fragment, as before. The quorum is gone: one readout that should have the fragment is enough to withhold the
count. That is safe because withholding is no longer a guess: the block is flagged, and a later record or fragment adds the events. It has a price. A trigger whose
record and fragments are all lost just before a stop used to get an empty outcome, and now the run is marked instead. `CounterLead`, which estimated the counter's
lead from a history of readings and had to be made durable, is replaced by a comparison without state: the fragment of the last counted event must not be later
than the reading, and the next one not earlier. A restarted trigger repeats it at every reading, and the flag is as durable as the block.

The flags are the top byte of the encoded `Uncertainty::event_count`. A field of their own needed new versions of the trigger record, the ledger entry, the run summary and
the stream file. This way all four carry them unchanged, and an older reader sees 2^56 uncertain events, so it does not take the block for good either.

## Events that only a filter knows

Hardware triggers are assigned before the ledger counts them. If the hardware, the trigger's disk, the readouts and the managers all fail in the first
milliseconds of a run, a filter is the only witness. The trigger asked only the readouts, so it sent START again unless the filter had repeated its request
first, and the numbers were used twice. With the filters' messages delayed, that happened in five of five timings.

A filter that is cut off sends nothing, whether it holds a block or not. The ledger, the disks and the readouts are the same in both histories. So after
the failure, no design can know the count in bounded time. But nothing forces a second START.

| Option | Verdict |
|---|---|
| Use the `HeldBlock` messages that happen to have arrived | Only narrows the race |
| Wait for the filters, and start again after a timeout | The trigger's incarnation fences the old reports, but not the old requests, which a readout takes as proof that an event has fired |
| Never start again | A trigger process that dies just before its START would always end the run |
| Assign nothing until the ledger has counted an event | Also safe, but every run's first events wait for a sync and a commit, and a filter's later events still go uncounted. Not built |
| **Start again only if no filter can have an event, and otherwise end the run with a lower bound** | Costs nothing in a healthy run |

A manager that has committed the run's start knows all its assignments. A later one needs a report from every filter (`AssignmentEvidence`), and the trigger
waits `manager.source_timeout` for that. Events that a filter reports before the run ends are counted. The price: if both the manager and the trigger fail
before the first reading is recorded, and a filter is down too, the run ends although nothing may have fired. `filter_evidence_race_test` has the late
filter and the one that stays cut off.

## Where the fragments go

| Option | Verdict |
|---|---|
| In the ledger | Repair and transfer come free, but a production tail is up to 2 TB, through etcd and into every archive |
| Events under the front ends' numbers | Mixes triggers, and changes the counts |
| Files of their own on two storage nodes | A second repair, scrub and relocation |
| Readouts write batches to storage | 400 more connections to each storage node, and a second user of the write credits |
| Disagreeing fragments as a product of their incomplete event | Atomic with the outcome, but it covers neither the tail nor late fragments, so users would look in two places |
| **A readout sends them to any filter, which writes an ordinary batch at `first_event` 2^63 or above** | Staging, repair, relocation, scrub and `copy` need only to know the record that places the batch |

Three things did not come free.

- Raw batches get segments of their own, or one would keep a segment of events from being pruned until the end of the run.
- A storage node skips the ledger files whose events are all pruned. It would not have repaired a raw batch that such a file places.
- Readers must find the batches without reading a 10-hour ledger. The summary's relocation spans already say "this file places batches in this range", so raw batches are listed there.
  That also solves the previous point.

A readout repeats a batch each second until the manager confirms its commit. It changes the filter only after 1, 2, 4 and so on seconds: each further filter
writes a further copy, and 400 copies of 1 MiB a second would swamp a storage that is merely slow. Nothing deduplicates in the cluster; readers skip a batch whose contents repeat.
The manager, not the filter, asks a readout for the desynchronized fragments of an outcome: it does so once for the winning attempt, on the connection that later carries the release.
That request is lost if the connection breaks just then, and the fragments with it. The event is still declared incomplete.

Every stop now takes one more round trip to the readouts. With a lower bound it waits for each readout that is neither down nor masked. With an exact count it gives up after
`manager.source_timeout` without progress, so that one late fragment and a full disk cannot keep a run open.

## Wrong guesses

- I applied the count of an earlier trigger process only at the very end, to keep the chain of stamps simple. Seed 789 then waited two source timeouts in a row, and failed `no progress`.
  It now applies as soon as the agreement stalls, and ends the agreement, because the stamps of those events are unknown.
- I took two failing race tests for noise, because the stop's new round trip shifts the simulator's random numbers. One was a real fault near its limit: for 300 ms after a resync,
  the hold of a broken source was charged to the resync (0.80 s against a limit of 0.8 s, and 0.73 s before the shift). That is fixed.

## Tests

Of 14,000 seeds from 5,000, one failed: seed 10583, whose checker asked a readout for a fragment beyond the final count, which that readout had just saved raw.
`fragment_agreement_test`, `raw_tail_race_test` and `tests/cluster/test_raw_tail.py` are new. The planted bugs `unsaved_tail` and `unproven_events` show that the checkers notice a lost tail
and an omitted agreed trigger. Two scripts expected exactly 6,000 outcomes, which only a guess could give. Their tests expect the lower count, the flag and the raw fragments.

| Script | Test in `test_raw_tail.py` |
|---|---|
| `jump_of_one_counter_omits_trigger` | `test_mark_count_and_save_further_fragments_after_power_loss[one_counter_jumps]` |
| `recorded_jump_adds_event` | The same, `[both_counters_jump]` |
| `miscounted_block_is_certain` | The same, `[last_trigger_leaves_nothing]` |
| `restart_after_small_jump_adds_events` | `test_flag_blocks_and_add_no_event_after_counter_jump_without_records` |

[The attack](bugs/attack-raw-tail.md) saved two whole buffers of 493 MB. No tail of 400 readouts has been saved.
