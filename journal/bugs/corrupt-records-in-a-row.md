# Two corrupt trigger records in a row discarded all later records

- **Found by** a tester (model): `two_corrupt_records_discard_all_later_records`.
- **Showed as** 2,100 of 2,600 events without a time or a type, and incomplete for a source with `add_triggers`.
- **Cause.** Records that rise are queued. A true record that contradicted more than the last one was dropped, and nothing removed records from the far future.
- **Fix.** The counters decide. Records arrive in order, so counters that include the new record must include the queued ones, or else those are wrong. A record that the counters
  have not reached yet waits for them.
- **Rejected.** Expiring records that lie too far ahead needs a tolerance for each field, and loses the true records in between. Preferring the longer chain needs N + 1 true records
  after N corrupt ones, which takes too long at a low rate.
- **Test.** `BlockWitnessRace.LoseOnlyTheRecordsThatAreCorruptInARow`, with 2 to 6 records.
- **Cost.** None for records in order.
