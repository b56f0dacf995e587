# Attack on "only the checked counter or record creates an event"

A tester (model) that wrote none of [raw-tail](../raw-tail.md) read its changes, and ran the simulator and the real programs.

## Found and fixed

| Class | What happened | Fix | Test |
|---|---|---|---|
| L | Hardware without records went on firing while its counter was frozen. The fragments were compared only with a count that had grown, so the run ended with an exact count and no flag | A count without a record is also compared while it is constant. At the stop, a fragment with a higher number makes it a lower bound | `MarkCountOfCounterThatFreezesWithoutRecords` |
| W | A count that no readout could contradict was accepted without a flag, although no record or fragment showed its events | `COUNT_DISPUTED` | `FlagCountThatNoReadoutCanConfirm` |
| L | A run was retired although a raw file was missing or damaged. The verification of a pruned run skipped raw files under `--allow-removed-files` | Both refuse. That option accepts only an absent file. An accepted loss leaves `HASH.lost`, so that it needs no second option and the audit names its cause | `test_retire_no_run_that_lacks_a_raw_file`, `test_prune_lost_raw_fragments_only_if_allowed` |
| L | Of batches with the same contents, readers tried only the first. `--allow-lost-events` would have pruned an intact second one | They try each, and each must be lost | None; found by reading |
| A | A run that waited for its tail showed no cause. `down` took the saving for a stall, and advised `--force`, which discards the tail | The alarm `raw_tail_unsaved` also names the mask as the way to give up. A buffer that shrinks is progress | `test_keep_run_open_until_a_filter_saves_the_tail`; `down` only by hand |
| W | `data_loss` named a raw batch as an event from 2^63 on | It counts raw batches apart | `test_prune_lost_raw_fragments_only_if_allowed` |

The frozen counter's further triggers stay raw, although all sources agree on them. Without a record, the last counted event has no stamp that
could show whether the counter lags or all front ends lead.

The unconfirmed count could also have been withheld, which would delete the comparison with the live time. But if every source is masked, no fragment ever
confirms it, the credit stops growing, and no later trigger fires.

## What held

- Two whole buffers of 493 MB were saved in 4.8 s on one host, with every fragment. One batch is in flight for each readout, which gave 100 MB/s each.
- With all filters paused, the run stays open, and saves the tail afterwards. A full storage takes the same path, and was not run. Raw batches can be pruned only after
  the stop, so a tail that exceeds the whole storage needs a further node or a mask.
- `copy --prune`; a power loss with an empty trigger disk and restarted readouts; 8-bit counters that wrap after a lost fragment.
- 35c09291 on the faults of `test_raw_tail.py`: no run was marked, and `both_counters_jump` gave 1,001 events for 1,000 triggers. This build audits those six runs as clean.

## Limits that remain

- A number that no source has ends the count, so later triggers on which all sources agree are raw. It looks like a common jump of the front ends.
- Late and disagreeing fragments beyond 64 MiB of unsaved ones are discarded. Their events are declared incomplete.
- If the records and the counter freeze together, the count is taken as exact. The further fragments are saved raw, and the audit prints their number.

## The changed tests

| Change | Verdict |
|---|---|
| A marked run may omit a trigger that has no record and no intact fragment | Follows from the rule. The mark must have a fault as its cause |
| A block with `COUNT_DISPUTED` may hold events of other blocks | Looser, because nothing checked the flag: a trigger that always set it would have passed the seeds. The checker now requires a fault |
| A readout need not serve a fragment beyond a final lower bound | As strict: `lost tail` requires that fragment in a raw batch |
| `PowerLossRace` accepts a range of counts | Too loose. It now requires the exact count unless all sources share a small jump, a step back or coarse stamps |
| `EvidenceRace`, `CommonLagRace`, `ReadoutRace`, `TriggerTypeRace`, and the vote's unit test | They expected a guess, or were expected failures. The replacements require the mark or the raw fragments |

This attack added one exemption: a marked run may omit the triggers from `frozen_count` on, which only the test of the frozen counter sets.

It found no correction in `ReadingChecker` that the rule makes needless. Each one decides what "checked" means for a counter that still answers.
