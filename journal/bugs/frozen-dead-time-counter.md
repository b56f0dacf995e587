# A frozen dead time counter gave good blocks that were mostly busy

- **Found by** a tester (model): `frozen_dead_time_counter_gives_good_busy_blocks`.
- **Showed as** 100% live time in blocks in which most triggers were vetoed, without an alarm.
- **Cause.** Only the growth of `dead_time_ns` was bounded.
- **Fix.** `DeadTimeFreezeDetector` compares it with the vetoes and the credit limit. The gap between the triggers around a contradiction becomes uncertain live time, and `trigger_reading_discarded` names the
  counter. The dead time itself is not estimated.
- **Tests.** `DeadTimeFreezeTest`, and `BlockWitnessRace.BoundTheDeadTimeOfAFrozenCounter`.
- **Cost.** Hardware that counts vetoes without dead time, which the interface forbids, gets `UNCERTAIN` blocks.
