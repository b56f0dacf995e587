# One misnumbered fragment before a power loss adds or omits events

- **Found by** a tester (model), votes part. Scripts: `votes/one_misnumbered_fragment_omits_trigger`, `votes/misnumbered_reference_adds_events`.
- **Showed as** 5,999 and 10,096 outcomes for 6,000 triggers.
- **Cause.** Since [77b1e643](new-counter-jump-before-power-loss.md), one wrong number gave its counter an offset. Only a number equal to the count of
  arrivals removed it, which one lost fragment prevents.

**Fix.** A number outside those of the adjacent arrivals sets no offset. If the readouts differ, a number that most have, and that one of them
needs no correction for, is a minimum.

The first draft still omitted a trigger if the last recorded fragment had the number of its lost successor. A jump by 1 looks the same; it now
adds an event, which is the smaller harm.

| Rejected | Because |
|---|---|
| Prefer any plausible raw number | A lagging counter would omit triggers after any long gap |
| Discard the misnumbered fragment | The count of fragments would lack it |

**Tests.** `FragmentVote.CountExactlyDespiteSingleMisnumberedFragment` and `CountExactlyIfOneOfTwoCountersRecovers`.

**Cost.** The last three rows of [the ambiguous cases](new-counter-jump-before-power-loss.md#what-the-evidence-cannot-decide). If most counters are wrong for
several consecutive fragments and recover after a lost one, that is still a step that no record shows.
