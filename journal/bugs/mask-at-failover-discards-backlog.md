# A mask at a failover discards the backlog

- **Found by** a tester (model): `mask_at_failover_discards_backlog`.
- **Showed as** a mask that began at the decided events, in 1 of 10 failovers while a client repeated its command.
- **Cause.** A new manager took a readout that had not yet reported to it for silent.
- **Fix.** The backlog is masked only on [positive evidence](../mask-start.md): the filters probe the readout at once, and all miss it for 0.6 s.
- **Rejected.** The filters' usual probes begin after a fifth of `manager.source_timeout`, which would have delayed the mask of a dead readout by seconds.
- **Tests.** In `SourceFailureRace`: `KeepHeldFragmentsOutOfMaskBeforeFirstReportToNewManager` (10 of 10 seeds failed before), and `MaskBacklogOfDeadReadoutWithinOneSecond`.
- **Cost.** The mask of a readout that has just died takes about 0.8 s. `ReadoutStatus` has two more fields.
