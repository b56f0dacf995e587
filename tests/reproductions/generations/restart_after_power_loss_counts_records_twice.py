"""B1, B3: the front ends' counters jump just before a power loss. The trigger node is killed 2 s
later, with every record on its disk. The run must end with the last record. In the control, the
trigger node is not killed."""

from detector_harness import IS_CONTROL, run_test
from power_loss import check_outcome_count

run_test(lambda cluster: check_outcome_count(cluster, restarts_trigger=not IS_CONTROL))
