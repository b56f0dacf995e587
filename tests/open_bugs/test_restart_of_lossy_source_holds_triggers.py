"""`talvik ctl restart` of a readout stops all triggers for the whole manager.source_timeout if the
fragment of the last trigger before the hold is lost.

Trigger: readout:1 loses fragments (here 90%, so that the last one is among them; a bad link is a
usual reason for a restart), and the operator restarts it.
Expected: about 1 s of dead time. Got: manager.source_timeout, here 10 s.
Cause: Readout::can_exit (src/roles/readout/readout.cpp) waits for every fragment below the hold. No
later fragment can overtake the last ones, so source_timeout, not gap_timeout, resolves them.
"""

from harness import create_fault
from run_support import sample_statuses, start_run

RATE_HZ = 500


def test_limit_dead_time_of_restart(cluster, has_fault):
    cluster.up({"trigger.duration": None, "manager.source_timeout": "10s"},
               [create_fault("drop_fragments", "readout:1", at="0s", fraction=0.9)] * has_fault)
    first = start_run(cluster, 500)
    cluster.control("restart", "readout:1", "--no-wait")
    *_, last = sample_statuses(cluster, 12)
    assert last["vetoed"] - first["vetoed"] < 4 * RATE_HZ
