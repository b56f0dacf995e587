# The status showed 100% recorded while the trigger could not open its record

- **Found by** a tester (model), plans part. Script: `plans/unopened_record_hides_vetoes`.
- **Showed as** 79% dead time beside `recorded 100.000%`, in the live status only.
- **Cause.** Without a record the trigger drives no device, so it reports dead time but no vetoes.

**Fix.** The fraction is then unknown: null in the API, and NaN in the metrics.

**Rejected.** Estimating the vetoes: hardware has no configured rate, and the counter could step back.

**Test.** `test_fire_no_trigger_after_a_start_in_a_mount_point`.

**Cost.** A client must accept null in the status, as it must in a run's summary.
