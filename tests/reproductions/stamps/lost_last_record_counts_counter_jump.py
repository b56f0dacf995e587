"""B1, B3: the front ends' counters jump by 50, five triggers before a power loss. Only the last
record is lost. In the control, the counters do not jump."""

from detector_harness import IS_CONTROL, run_test
from power_loss import TRIGGER_COUNT, check_outcome_count

FAULTS = {} if IS_CONTROL else {"first_misnumbered": TRIGGER_COUNT - 5, "counter_offset": 50}
run_test(lambda cluster: check_outcome_count(cluster, lost_record_count=1, **FAULTS))
