"""B1, B3: the hardware loses power with its last three records. The counter of one of two front
ends jumps by 1 at the last recorded trigger, and the fragments of the second last trigger are lost.
In the control, the counter does not jump."""

from detector_harness import IS_CONTROL, run_test
from power_loss import TRIGGER_COUNT, check_outcome_count

FAULTS = {
    "first_misnumbered": TRIGGER_COUNT - 4,
    "misnumbered_end": TRIGGER_COUNT,
    "counter_offset": 0 if IS_CONTROL else 1,
    "lost_event": TRIGGER_COUNT - 2,
    "first_faulty_source": 1,
}
run_test(lambda cluster: check_outcome_count(cluster, lost_record_count=3, **FAULTS))
