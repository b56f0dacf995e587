"""A running node neither restores nor reports a deleted copy of the trigger record for 24 hours.

Trigger: one fault: a copy is deleted or damaged, like the event file that the scrub restores here.
Expected: the copy is back, or the alarm rises; the control restarts the node, which restores it.
Got: no copy, no alarm and `settled`, the state in which the manual lets the trigger's host be
replaced.
Cause: a copied file is checked again only at a start, a node's loss, or after a fixed 24 h that
ignores `storage.scrub_interval` (service/data/trigger_record_copier.cpp).
"""

from run_support import NO_RESTARTS, ONE_MANAGER, sample_statuses, take_run
from selection_support import find_alarm

SETTINGS = {**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None, "storage.scrub_interval": "1s"}
OBSERVATION_TIME_S = 25


def test_restore_or_report_deleted_trigger_copy(cluster, has_fault):
    cluster.up(SETTINGS)
    take_run(cluster, 1000)
    directory = cluster.data_directory / "storage-0"
    file_name = min((cluster.data_directory / "trigger-0/run-000001").glob("*.tvt")).name
    copy_path = next(directory.rglob(file_name))
    copy_path.unlink()
    min(directory.glob("events/run-000001/*.tve")).unlink()
    if not has_fault:
        cluster.kill_nodes("storage:0")
        cluster.start_node("storage:0")
    for status in sample_statuses(cluster, OBSERVATION_TIME_S):
        if copy_path.exists() or find_alarm(status, "trigger_record_uncopied"):
            return
    cluster.call("audit", "--config", cluster.config_path)  # The event file is restored.
    assert copy_path.exists(), f"settled={status['settled']} alarms={status['alarms']}"
