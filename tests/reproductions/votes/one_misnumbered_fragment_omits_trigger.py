"""B1, B3: the hardware loses power with its last five records. One of two front ends sends one
fragment without bit 12 of its number, and the fragments of the next trigger are lost. The last four
triggers have correct fragments in both readouts. In the control, no fragment is misnumbered."""

from detector_harness import IS_CONTROL, run_test
from power_loss import TRIGGER_COUNT, check_outcome_count

FAULTS = {
    "first_faulty_source": 1,
    "first_misnumbered": TRIGGER_COUNT - 6,
    "misnumbered_end": TRIGGER_COUNT - 5,
    "counter_offset": 0 if IS_CONTROL else -4096,
    "lost_event": TRIGGER_COUNT - 5,
}
run_test(lambda cluster: check_outcome_count(cluster, lost_record_count=5, **FAULTS))
