"""B1, B3: the counters of the front ends step back by 3, eight triggers before a power loss.
The last three records are lost. In the control, the counters are correct."""

from detector_harness import IS_CONTROL, run_test
from power_loss import TRIGGER_COUNT, check_outcome_count

FAULTS = {} if IS_CONTROL else {"first_misnumbered": TRIGGER_COUNT - 8, "counter_offset": -3}
run_test(lambda cluster: check_outcome_count(cluster, lost_record_count=3, **FAULTS))
