"""`talvik copy` exits with 0 and a clean audit for a directory that has another history of the run.

Trigger: one fault: the cluster is restored from a backup of an open run, which was copied before.
Expected: an error, because the copy has other events and outcomes than the cluster's run. Got: exit
status 0 and the other history's counts. Only the manager's count then refuses `--prune`.
Cause: check_destination compares only the RunStart record (offline/transfer/run_copy.cpp).
"""

import json
import shutil
import signal

from namespaces import run_tool
from run_support import NO_RESTARTS, ONE_MANAGER, query_cluster, start_run
from selection_support import stop_run

SETTINGS = {**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None}


def count_triggers(cluster, path):
    return json.loads(cluster.call("summary", path, "--run", 1, "--json").stdout)["triggered"]


def test_refuse_copy_with_another_history(cluster, tmp_path, has_fault):
    cluster.up(SETTINGS)
    start_run(cluster, 500)
    cluster.signal_processes(signal.SIGSTOP)
    run_tool("cp", "-a", cluster.data_directory, tmp_path / "backup", check=True)
    cluster.signal_processes(signal.SIGCONT)
    cluster.wait_for_events(1000)
    stop_run(cluster)
    copy_arguments = ["copy", "--run", 1, "--to", tmp_path / "copy"]
    query_cluster(cluster, *copy_arguments)
    cluster.down()
    if has_fault:
        shutil.rmtree(cluster.data_directory)
        (tmp_path / "backup").rename(cluster.data_directory)
    cluster.up(SETTINGS)
    cluster.wait_for_status(lambda status: status["state"] == "stopped" and status["settled"])
    if query_cluster(cluster, *copy_arguments, check=False).returncode == 0:
        assert (count_triggers(cluster, tmp_path / "copy")
                == count_triggers(cluster, cluster.data_directory))
