"""B1, B3: the hardware loses power with its last three records. The fragments of the last recorded
trigger lack bit 12 of their number, those of the next trigger are lost, and the last two triggers
have correct fragments. In the control, no fragment is misnumbered."""

from detector_harness import IS_CONTROL, run_test
from power_loss import TRIGGER_COUNT, check_outcome_count

FAULTS = {
    "first_misnumbered": TRIGGER_COUNT - 4,
    "misnumbered_end": TRIGGER_COUNT - 3,
    "counter_offset": 0 if IS_CONTROL else -4096,
    "lost_event": TRIGGER_COUNT - 3,
}
run_test(lambda cluster: check_outcome_count(cluster, lost_record_count=3, **FAULTS))
