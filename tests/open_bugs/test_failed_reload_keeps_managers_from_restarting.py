"""After a `reload` whose selection was rejected, no manager of that host can start again.

Trigger: a typing error in selection.plugin, and one crash. `talvik reload` exits with 1, and the
operator corrects the file at once, without another reload (control: the error is in a path's name,
which is rejected too). Later in the run, the manager crashes.
Expected: the supervisor restarts the manager, which continues with the ledger's menu. Got: each new
process exits with "cannot load plug-in", and the manager stays down. After a reload of every host,
that holds for all managers.
Cause: change_members (src/deploy/deployment.cpp) writes the nodes' copy of the cluster file after
checking only added nodes, and NodeProcess::run_manager (src/node/run_node.cpp) needs the file's
library even if the ledger has a menu.
"""

from host_group import STABLE_SETTINGS, becomes_true
from run_support import ONE_MANAGER, start_run
from selection_support import find_plugin


def test_restart_manager_after_rejected_selection(cluster, has_fault):
    settings = {**STABLE_SETTINGS, **ONE_MANAGER, "selection.accept_fraction": None,
                "selection.plugin": find_plugin("parity_selection")}
    cluster.up(settings)
    start_run(cluster)
    cluster.write_scenario({**settings, **(
        {"selection.plugin": cluster.directory / "libmisspelled.so"} if has_fault
        else {"selection.path": [{"name": "misspelled"}]})})
    assert cluster.call("reload", "--data", cluster.data_directory, check=False).returncode != 0
    cluster.write_scenario(settings)
    cluster.kill_nodes("manager:0")
    assert becomes_true(cluster.get_status, 15), (
        cluster.data_directory / "logs/launcher.log").read_text()
