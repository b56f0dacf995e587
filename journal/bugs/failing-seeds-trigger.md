# Three failing seeds of the trigger at commit f31ed797

The simulator found them. All three still fail at 8aeb967b, where they were traced. Neither the product nor a check was changed.

## 70044142 and 70053126, `unbalanced`: an open bug of the product

After a power loss of the trigger hardware, the trigger node counts 86 events for 84 triggers, and 22 for 20. An event that never fired gets an outcome.
No counter jumps in either seed, so this is neither the known issue "Counter jump before a power loss" nor one of the two bugs in `tests/reproductions/lineages`.

**Cause,** from the printed inputs and candidates of `find_majority_end`:

1. Source 0 delivers an old fragment late. Its next fragment, the first without a record, has a number that is too high by 1.
   The numbers arrive as 79, 41, 81, 81, 82 in the first seed, and as 12, 2, 3, 14, 14, 15 in the second.
2. `is_misnumbered` detects that fragment, and `list_candidates` gives it the previous arrival's number plus 1: 42 instead of 80, and 4 instead of 13.
3. That number becomes `base_number`, so the later candidates of the source are too high by 38 and by 9.
4. Only two readouts vote on the last stamp, and they now disagree. The higher `counted_end` decides. It counts every arrival after the reference,
   including the late ones, and in the first seed a duplicate.

**It is a regression of 96dbb2a8.** With `fragment_vote.cpp` of 77b1e643 and no other change, both seeds pass.
That version has the bug that 96dbb2a8 fixed, so a revert is no fix.

**Not verified.** A possible fix takes the number from the next arrival if the previous one is late, and counts no arrival with a stamp before the reference.
By the code, a majority of correct readouts outvotes the faulty one. Both seeds also replace the trigger's disk, which only determines the last record: the test needs no restart.

**Test.** `FragmentVote.CountExactlyIfMisnumberedFragmentFollowsLateFragment` is expected to fail. Its control, without the late fragment, is exact.

## 70060644, `false alarm`: probably an error of the check

**Certain.**

- All three readouts lose power at 0.322 s. The last event, 13, fires at 0.329 s, and no readout reports any fragment afterwards.
- An earlier trigger process acknowledged the record of event 13. The trigger's disk is replaced at 0.743 s and at 1.692 s, and lacks that record.
- The readouts know that the events below 13 were counted. The run stops at 4.07 s, and the trigger node reports
  `next_event=14 has no trigger record and no fragment from event=13 on`. That statement is true.
- `is_alarm_justified` refuses it: `is_acknowledged_record_lost` holds, but `has_common_lag` does not.
- With that one check disabled, the seed passes all the others, including `unbalanced`.

**Not verified.** The [manual](../../docs/reference/trigger-hardware.md) prescribes a dispute for an event without a record or fragment, so the check seems to lack a case:
fragments lost in a restart of every readout. But the manual also lets the live time decide after such a restart, and it was not examined why the alarm
precedes that decision. At worst, the product raises a needless alarm. Only the seed tests this.

## Second reading of `is_alarm_justified` at 8aeb967b

The change keeps the exact message, the common lag and the time limit. It takes the acknowledgements from the hardware's own log, and only those of earlier processes.
It is slightly wider than its reason, a lost disk: `is_acknowledged_record_lost` requires only that no readable chunk has the event's time, and no injected disk fault.
So it would also excuse the alarm if a killed process had never written the record, or if the product had deleted it.
That needs a lag of every front end too, and excuses only the alarm. Requiring a recorded loss of the trigger's files would narrow it.
