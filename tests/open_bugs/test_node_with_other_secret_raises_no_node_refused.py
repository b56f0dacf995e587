"""A filter with another cluster secret is refused, but `talvik status` has no `node_refused` and no
entry in `refused_nodes`. It says "filter:1 not reporting", and advises a restart, which cannot
help.

Trigger: one host has the secret of an earlier set of credentials. The control has another
cluster.name.
Expected: the alarm `node_refused`, as for another cluster.name. Got: only `filter_unreachable`.
Cause: the dialer checks the listener's proof first, and closes without sending its own
(src/transport/handshake.cpp). The manager, which is the listener for every other role, never sees a
wrong proof, so only the log on the refused host has the reason.
"""

from request_support import create_credentials
from run_support import NO_RESTARTS, sample_statuses
from selection_support import find_alarm

OBSERVATION_TIME_S = 10


def test_raise_node_refused_for_other_secret(cluster, has_fault):
    settings = create_credentials(cluster)
    cluster.up({**settings, **NO_RESTARTS, "manager.failover_timeout": "1s"})
    cluster_name = cluster.wait_for_status(lambda status: status["ready"])["cluster"]
    other_secret_path = cluster.directory / "other_secret"
    other_secret_path.write_text("0123456789abcdef" * 4)
    replacement = ((str(settings["security.secret_file"]), str(other_secret_path)) if has_fault
                   else (cluster_name, "other"))
    config_path = cluster.directory / "filter-1.toml"
    config_path.write_text(cluster.config_path.read_text().replace(*replacement))
    cluster.kill_nodes("filter:1")
    cluster.start_node("filter:1", config_path)
    is_raised = any(find_alarm(status, "node_refused")
                    for status in sample_statuses(cluster, OBSERVATION_TIME_S))
    assert is_raised, cluster.wait_for_status(bool)["alarms"]
