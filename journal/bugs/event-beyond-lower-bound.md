# `talvik event` denied an event beyond a count that was a lower bound

- **Found by** a tester (model): `event_query_denies_trigger_beyond_lower_bound`.
- **Showed as** `not_triggered` for an event whose raw fragments the cluster held. The status, `runs` and the summary's text gave the count without a mark.
- **Cause.** Only the last block's flag had the lower bound, and those commands did not read it.
- **Fix.** The query fails and names the cause. The status, the list of runs, the summary and the console show `count_is_lower_bound`. `talvik log` has no entry for it.
  The count itself cannot be made exact: N and N + 1 triggers can leave [the same evidence](../raw-tail.md#what-no-design-can-know).
- **Test.** `test_show_lower_bound_in_every_interface`.
- **Cost.** A query beyond the end of an earlier run also reads that run's summary.
