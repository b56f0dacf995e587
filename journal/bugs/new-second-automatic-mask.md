# A new manager masks a source twice, and never unmasks it

- **Found by** a reader (model) of the fault tests, with seed 104325 of the simulator. It was not shown on real processes.
- **Shows as** an optional source that is healthy again, and stays masked until an operator unmasks it.
- **Cause.** An automatic mask [may begin above the decided events](new-masks-and-failed-sources.md). A new manager without a status of the trigger
  took their end for the next trigger, saw no mask there, and added one. Only a source's last mask counts as automatic, so the first became an operator's.
- **Fix.** An automatic mask is never scheduled, so `find_next_trigger` is at least its first event. That also keeps the count toward `max_masked` right.
- **Rejected:** to wait for the trigger's status. A failed trigger node would then prevent each mask.
- **Tests.** `SourceFailureRace.MaskOnceAlthoughNewManagerLacksTheTriggerStatus`. The simulator's `unjustified mask` now refuses any second automatic mask.
- **Remains**, by reading. A mask by `auto_mask_after` has no SourceFailure, so a new manager can still extend it to the backlog. One `unmask` ends both.
- **Cost.** None.
- **Script.** A tester (model) of the substitutes part showed it on real processes: `failover_makes_automatic_mask_permanent`.
