"""Two storage nodes that have failed one after the other can be retired neither in turn nor
together.

Trigger: storage:0 of four fails for good and its copies are restored, then storage:1 does (control:
only storage:0 fails).
Expected: `talvik reload` retires storage:0, since every event is on two running nodes. Got: status
1, "storage:1 is absent or under repair, so some events have only one copy", which is false. Both
together give status 2. `storage_down` stays until the managers' hosts restart with the edited file.
Cause: src/deploy/supervisor_reload.cpp refuses for any other node that is down, repaired or not.
"""

from host_group import STABLE_SETTINGS
from run_support import NO_RESTARTS, take_run

SETTINGS = {**STABLE_SETTINGS, **NO_RESTARTS, "cluster.storage_nodes": 4, "storage.timeout": "3s"}


def test_retire_first_of_two_failed_storage_nodes(cluster, has_fault):
    cluster.up(SETTINGS)
    take_run(cluster)
    for index in range(2 if has_fault else 1):
        cluster.kill_nodes(f"storage:{index}")
        cluster.wait_for_status(
            lambda status: not status["storage_nodes"][index]["up"] and status["settled"])
    cluster.call("audit", "--config", cluster.config_path)

    path = cluster.write_scenario({**SETTINGS, "cluster.retired": ["storage:0"]})
    cluster.call("reload", path, "--data", cluster.data_directory)
