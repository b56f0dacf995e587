"""`ctl restart` ends a healthy manager for good if the library of its cluster file is gone.

Trigger: plain use. The selection's file is removed during a run, which the run does not notice,
because each filter has its own copy (control: the file stays). Then the manager is restarted, as in
an upgrade.
Expected: the check fails and nothing restarts, or the manager returns; the run goes on either way.
Got: the new process exits with "cannot load plug-in" until restart.budget is used, and the manager
stays down. If it is the only one, no further event is decided.
Cause: check_node (src/node/run_node.cpp) opens only the worker program, whereas run_manager also
needs load_menu_request to succeed.
"""

import shutil
import time

from host_group import STABLE_SETTINGS
from run_support import ONE_MANAGER, start_run
from selection_support import find_plugin


def test_keep_manager_in_restart_without_library(cluster, has_fault):
    library_path = cluster.directory / "libselection.so"
    shutil.copy(find_plugin("parity_selection"), library_path)
    cluster.up({**STABLE_SETTINGS, **ONE_MANAGER, "selection.plugin": library_path,
                "selection.accept_fraction": None})
    start_run(cluster)
    if has_fault:
        library_path.unlink()
    cluster.control("restart", "manager", "--no-wait", check=False)
    time.sleep(5)
    assert cluster.get_status(), (cluster.data_directory / "logs/launcher.log").read_text()
