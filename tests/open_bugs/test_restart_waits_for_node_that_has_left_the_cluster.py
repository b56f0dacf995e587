"""A restart waits for a node that has been retired or removed, and then fails.

Trigger: plain use. During `ctl restart all`, a filter that is still to restart is retired (control:
it is not). `talvik down` and an `up` with fewer nodes have the same effect.
Expected: the restart leaves that filter out, as a new restart does, and finishes. Got: no further
node restarts. The status advises killing the process of the retired filter, and other restarts and
`finalize` are refused, until the step fails after over 3 minutes.
Cause: RestartCoordinator (src/roles/manager/restarts/restart_coordinator.cpp) never removes a node
that is no longer in ProcessDirectory::list_processes from NodeRestart::remaining_nodes.
"""

from host_group import STABLE_SETTINGS, becomes_true
from run_support import start_run


def test_finish_restart_without_retired_filter(cluster, has_fault):
    settings = {**STABLE_SETTINGS, "cluster.filters": 6}
    cluster.up(settings)
    start_run(cluster)
    cluster.control("restart", "filter", "--no-wait")
    cluster.write_scenario({**settings, "cluster.retired": ["filter:5"] if has_fault else None})
    cluster.call("reload", "--data", cluster.data_directory)
    assert becomes_true(lambda: not cluster.wait_for_status(bool)["restart"]["remaining_nodes"],
                        25), cluster.get_status()["restart"]
