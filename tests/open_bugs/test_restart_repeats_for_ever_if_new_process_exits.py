"""A readout whose new process exits before its first report is restarted again and again.

Trigger: plain use. The source's device is busy for a second after it was closed, so the first
`create` after the restart fails, and the supervisor's retry succeeds, as commands.md provides for
(control: the device is ready at once). A new program that crashes in its start-up does the same,
until restart.budget is used and the node stays down.
Expected: the readout restarts once, and the restart then ends, with or without an error. Got: the
manager restarts each healthy successor again, until the step's timeout of over 3 minutes. The run
has almost only dead time meanwhile.
Cause: RestartCoordinator::restart_nodes (src/roles/manager/restarts/restart_coordinator.cpp) sees a
crash only after a report with `started_id`. A process that the supervisor has started has the id 0,
like the old process, so it gets kRestart again.
"""

from host_group import STABLE_SETTINGS, becomes_true
from restart_support import build_source_plugin
from run_support import start_run

CREATE_CODE = """struct stat closed;
  if (stat("%s", &closed) == 0 && time(NULL) <= closed.st_mtime + 1) {
    snprintf(error, capacity, "the device is still resetting");
    return NULL;
  }"""
DESTROY_CODE = 'fclose(fopen("%s", "w"));'


def test_end_restart_whose_new_process_exits(cluster, has_fault):
    marker_path = cluster.directory / "closed"
    library_path = build_source_plugin(
        cluster.directory, CREATE_CODE % marker_path if has_fault else "",
        DESTROY_CODE % marker_path)
    cluster.up({**STABLE_SETTINGS, "fragments.plugin": library_path})
    start_run(cluster)
    cluster.control("restart", "readout:1", "--no-wait")

    def has_ended():
        restart = cluster.wait_for_status(bool)["restart"]
        return restart["error"] or not restart["remaining_nodes"]
    is_over = becomes_true(has_ended, 15)
    restart_count = (cluster.data_directory / "logs/readout-1.log").read_text().count(
        "restarting as")
    vetoed_count = cluster.wait_for_status(bool)["vetoed"]
    assert (is_over, restart_count) == (True, 1), f"vetoed_count={vetoed_count}"
