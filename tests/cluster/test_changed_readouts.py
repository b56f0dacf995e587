"""An open run keeps its sources although the cluster file gains or loses a readout."""

from run_support import NO_RESTARTS, start_run, stop_run

SOURCE_COUNT = 4


def restart_with_readouts(cluster, detector, readout_count):
    settings = {**detector.start(), **NO_RESTARTS, "trigger.duration": None,
                "manager.source_timeout": "3s", "cluster.readouts": SOURCE_COUNT}
    cluster.up(settings)
    start_run(cluster)
    cluster.kill_cluster()
    cluster.up({**settings, "cluster.readouts": readout_count})


def test_refuse_mask_of_readout_that_the_open_run_lacks(cluster, detector):
    restart_with_readouts(cluster, detector, SOURCE_COUNT + 1)
    result = cluster.control("mask", SOURCE_COUNT, check=False)
    assert result.returncode != 0
    assert f"the readouts of run 1 are 0 to {SOURCE_COUNT - 1}" in result.stderr
    stop_run(cluster)


def test_hold_trigger_for_readout_that_left_the_cluster_file(cluster, detector):
    source = SOURCE_COUNT - 1
    restart_with_readouts(cluster, detector, SOURCE_COUNT - 1)
    status = cluster.wait_for_status(
        lambda status: any(alarm["code"] == "readout_down" for alarm in status["alarms"]))
    assert status["readouts"][source]["down"]
    held = cluster.wait_for_status(
        lambda status: status["readouts"][source]["holds_trigger"] and status["in_flight"] == 0)
    later = cluster.wait_for_status(lambda status: status["run_time_s"] > held["run_time_s"] + 1)
    assert later["triggered"] == held["triggered"]
    stop_run(cluster)
