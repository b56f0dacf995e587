"""B1, B3: the hardware loses power with its last record. Both front ends' counters have led by 1
for the last six records, and the fragments of the second last recorded trigger are lost. In the
control, the counters do not jump."""

from detector_harness import IS_CONTROL, run_test
from power_loss import TRIGGER_COUNT, check_outcome_count

FAULTS = {
    "first_misnumbered": TRIGGER_COUNT - 7,
    "misnumbered_end": TRIGGER_COUNT,
    "counter_offset": 0 if IS_CONTROL else 1,
    "lost_event": TRIGGER_COUNT - 3,
}
run_test(lambda cluster: check_outcome_count(cluster, lost_record_count=1, **FAULTS))
