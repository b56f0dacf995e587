# The console labels every latency limit as 250 ms

- **Found by** a tester (model), readers part. Script: `readers/console_mislabels_latency_limit`.
- **Showed as** "0 events over 250 ms" for events of 400 ms.
- **Cause.** The text was constant, and the answer lacked the run's limit.

## Fix

`/v1/runs/RUN/latency` has `latency_limit_ms`, which the console prints.

**Test.** `test_name_the_latency_limit_of_the_run`.

**Cost.** None.
