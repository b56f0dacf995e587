"""`ctl restart` restarts the active manager although no other manager can take over.

Trigger: both standbys are down (control: one etcd member is down, and another one is restarted).
Expected: the restart waits for the standbys, as it does for the etcd member in the control. Got:
the only working manager restarts. If its new process does not start, which the check does not
exclude, no manager is left.
Cause: list_substitutes (src/roles/manager/restarts/restart_steps.cpp) drops each manager without a
connection, even if none remains. The last storage node that is up is restarted in the same way.
"""

from host_group import STABLE_SETTINGS, becomes_true
from run_support import NO_RESTARTS, start_run


def test_keep_last_manager_until_a_standby_is_ready(cluster, has_fault):
    cluster.up({**STABLE_SETTINGS, **NO_RESTARTS})
    active_index = start_run(cluster)["active_manager"]
    node = f"manager:{active_index}" if has_fault else "etcd:0"
    dead_nodes = [f"manager:{index}" for index in range(3) if index != active_index]
    cluster.kill_nodes(*(dead_nodes if has_fault else ["etcd:2"]))
    cluster.wait_for_events(2000)
    cluster.control("restart", node, "--no-wait", check=False)
    log_path = cluster.data_directory / "logs" / f"{node.replace(':', '-')}.log"
    assert not becomes_true(lambda: "restarting as" in log_path.read_text(), 5)
