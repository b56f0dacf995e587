# A counter that freezes with its records gave good, empty blocks

- **Found by** a tester (model): `frozen_counter_and_records_give_good_empty_blocks`. The project had recorded it as a lead.
- **Showed as** 600 outcomes for 2,000 triggers, an exact count, a clean audit and no alarm.
- **Cause.** The readouts were asked only if the last counted event had no record.
- **Fix.** `CountFreezeDetector` asks them whenever the count stands still, and before a block or the run ends. See [block-witnesses](../block-witnesses.md). At the stop, the
  events on which all sources agree get outcomes. After a restart of the trigger node their fragments are saved raw instead, because the last record's stamp is not kept.
- **Rejected.** Asking only after 200 ms leaves a block good that ends in that time, with up to 2% of its triggers missing.
- **Tests.** `BlockWitnessRace.HoldTriggerIfCounterAndRecordsFreezeJustBeforeEndOfBlock` and `MarkCountIfCounterAndRecordsFreezeJustBeforeStop`. `MarkNoBlockOfHealthyHardwareAtLowRate` is the control.
- **Cost.** 10 requests a second to each readout while no trigger fires, and about 10 ms at each stop.
