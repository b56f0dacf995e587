# `conditions_differ` named the wrong filter of a slot pool

- **Found by** a tester (model). Script: `conditions_alarm_names_wrong_pool_member`.
- **Showed as** log lines and ledger records that gave stale conditions to healthy filters.
- **Cause.** A report listed its versions without their slots' owners, and the manager took the owner of its first event.
- **Fix.** Each reported version names the first filter that gave it.
- **Rejected or left.** Nothing.
- **Test.** `RecordConditionsUnderTheNameOfTheFilterThatLoadedThem`.
- **Cost.** 2 bytes for each version in a report.
