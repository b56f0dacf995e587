"""B1, B3: the last five fragments before a power loss have correct numbers, but repeat the stamp
of an earlier trigger. The last three records are lost. In the control, the stamps are correct."""

from detector_harness import IS_CONTROL, run_test
from power_loss import TRIGGER_COUNT, check_outcome_count

FAULTS = {} if IS_CONTROL else {"first_stale_stamp": TRIGGER_COUNT - 5}
run_test(lambda cluster: check_outcome_count(cluster, lost_record_count=3, **FAULTS))
