# Filters on overloaded cores count as silent at the start of a run

- **Found by** the farm simulator, and recorded as a known issue: up to 6% of the events were assigned twice when 100 readouts and all filters shared one core.
- **Cause.** The [readouts' fixes](../readout-overload.md) and the others of that time left 0.12%, all in the first second. The timeout for a report grows with the usual build time,
  which is 0 until a build has ended. So 55 healthy filters were silent, and their pools were probed on the same core.

**Fix.** While over eight filters are busy and no build has ended, a report may be three latency limits late. The first build restores the usual timeout.

**Test.** `test_overload_of_shared_cores_causes_no_second_attempt`, which was an expected failure.

**Cost.** If all filters of a large farm hang before a manager's first build, it notices that 0.7 s later.
