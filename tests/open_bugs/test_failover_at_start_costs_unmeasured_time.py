"""If the active manager is killed while it commits a start, the run begins with 1 s of dead time
that is `unmeasured`, so its first block is not good, although the standbys ran all the time.

Trigger: one fault, within a few milliseconds of `start`. The control kills the manager 200 ms after
the command.
Expected: no dead time, or a measured delay. Got: 1 s of vetoed triggers with the reason
`unmeasured`.
Cause, by reading: a standby's claim loses to that commit, clearing `is_current_` (log_replica.cpp).
It then takes the start for an old entry (log_replica.cpp), and the trigger waits 1 s for a witness
of it (src/roles/trigger/trigger.cpp).
"""

import os
import signal
import time

from control_api import get_active_node, get_active_origin, read_token
from run_support import open_request, stop_run

RUN_COUNT = 12
SETTINGS = {"trigger.duration": None, "restart.budget": 2 * RUN_COUNT}


def test_measure_start_through_failover(cluster, has_fault):
    cluster.up(SETTINGS)
    for index in range(RUN_COUNT if has_fault else 2):
        old_status = cluster.wait_for_status(lambda status: status["ready"] and not any(
            alarm["code"] == "manager_unreachable" for alarm in status["alarms"]))
        manager = cluster.find_node(get_active_node(old_status))
        time.sleep(1)  # The restarted standby reads the log.
        connection = open_request(get_active_origin(old_status) + "/v1/commands",
                                  {"command": "start", "force": True}, read_token(cluster))
        time.sleep(0.002 + 0.001 * (index % 6) if has_fault else 0.2)
        os.kill(manager, signal.SIGKILL)
        connection.close()
        status = cluster.wait_for_status(lambda status: status["epoch"] > old_status["epoch"])
        if status["run"] == old_status["run"]:
            continue
        cluster.wait_for_events(200)
        stop_run(cluster)
        summary = cluster.call("summary", "--config", cluster.config_path, "--run", status["run"])
        assert "unmeasured" not in summary.stdout, summary.stdout[:1500]
