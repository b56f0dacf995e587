# A new manager assigned kept events before their verdicts had arrived

- **Found by** a tester (model). Script: `failover_in_storage_outage_rejects_kept_events`.
- **Showed as** 900 to 4,600 of 11,000 kept events being finally rejected after one failover in a storage outage.
- **Cause.** The adoption ended 1 ms after the last filter's first status, which precedes its repeated reports.
- **Fix.** The adoption also waits for the end of each first report that has begun, for up to 2 s.
- **Rejected or left.** Holding back only the rejections would still let a second attempt keep an event with other paths. The verdicts of a filter that the new manager does not hear in time are still lost, as if that filter had failed.
- **Test.** `CommitFirstVerdictThatReachesNewManagerLate`.
- **Cost.** A filter that stalls within its first report delays a takeover by up to 2 s.
