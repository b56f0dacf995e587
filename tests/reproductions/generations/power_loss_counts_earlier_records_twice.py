"""B1, B3: the front ends' counters jump just before a power loss. The trigger node has the record
of every trigger, but the last trigger's fragments are not sent. The run must end with the last
record. In the control, those fragments are sent too."""

from detector_harness import IS_CONTROL, run_test
from power_loss import check_outcome_count

run_test(lambda cluster: check_outcome_count(cluster, 0 if IS_CONTROL else 1))
