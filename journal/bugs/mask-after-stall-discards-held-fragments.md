# A mask after a stall of etcd or the trigger node discards held fragments

- **Found by** a tester (model): `mask_after_etcd_stall_discards_held_fragments`. The tester suspected the same of automatic masks while the trigger node hangs, which was true.
- **Showed as** about 400 events that fired before `ctl mask`, and lacked the source, after a pause of etcd of 1.2 s. A hang of the trigger node of 2 s cost about 1,000.
- **Cause.** The start was cut off at the ledger's trigger count, and the command was committed before the newer count.
- **Fix.** The mask [waits for that count](../mask-start.md). An operator's mask begins beyond it after 3.2 s.
- **Wrong guess.** I first kept "this source is masked already" with the other evidence. An automatic mask that was committed during the wait could then have grown backwards.
- **Tests.** In `SourceFailureRace`: `KeepHeldFragmentsOutOfMaskAfterStallOfLog`, `KeepHeldFragmentsOutOfMaskWhileTriggerNodeHangs` and
  `KeepHeldFragmentsOutOfAutomaticMaskWhileTriggerNodeHangs`. Each failed in 10 of 10 seeds before.
- **Cost.** See the [design](../mask-start.md#cost).
