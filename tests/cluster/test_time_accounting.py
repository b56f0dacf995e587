"""Time that no clock has measured, the provisional part of the status, and who is blamed."""

import json
import signal
import struct

import pytest

from harness import BINARY, wait_until
from test_log_restoration import (STAGED_RUN, restart_trigger_twice, restore_log,
                                  revert_archives_and_remove_log, save_archives)

ETCD_MEMBERS = ("etcd:0", "etcd:1", "etcd:2")


def sum_dead_time(status, prefix=""):
    return sum(part["duration_s"] for part in status["dead_times"]
               if part["cause"].startswith(prefix))


@pytest.mark.needs_idle_host
def test_charge_wait_after_cold_start_to_hung_storage_node(cluster):
    cluster.up({"cluster.storage_nodes": 4, "cluster.etcd_members": 3, "cluster.managers": 3,
                "readout.buffer_time": "500ms", "restart.policy": "never"})
    cluster.control("start")
    cluster.wait_for_events()
    cluster.kill_nodes(*ETCD_MEMBERS)
    epoch = cluster.wait_for_status(lambda status: sum_dead_time(status) > 0)["epoch"]
    with cluster.pause_nodes("storage:0"):
        for node in ETCD_MEMBERS:
            cluster.start_node(node)
        cluster.wait_for_status(lambda status: status["epoch"] > epoch)
    status = cluster.wait_for_events()
    assert sum_dead_time(status, "manager:") < 1 < sum_dead_time(status, "storage:0")


@pytest.mark.needs_idle_host
def test_name_filter_that_holds_a_slow_event(cluster):
    cluster.start_run({"trigger.duration": "2h", "selection.hang_events": [100],
                       "selection.timeout": "1h", "selection.slots": 4})
    # A stall of the host suspends the alarm, while its backlog drains or the manager listens again.
    status = cluster.wait_for_status(
        lambda status: status["oldest_event_age_s"] > 3 and not status["draining_events"]
        and "health_unknown" not in [alarm["code"] for alarm in status["alarms"]])
    alarm = next(alarm for alarm in status["alarms"] if alarm["code"] == "stall")
    assert f"{alarm['node']} holds an event whose selection has not ended" in alarm["message"]


def test_label_totals_of_a_log_outage_as_provisional(cluster):
    cluster.up({"cluster.managers": 1, "cluster.etcd_members": 1, "readout.buffer_time": "200ms"})
    cluster.control("start")
    cluster.wait_for_events()
    with cluster.pause_nodes("etcd:0"):
        status = cluster.wait_for_status(lambda status: status["provisional_dead_time_s"] > 1)
        assert 0 < status["provisional_vetoed"] <= status["vetoed"]
        text = cluster.call("status", "--config", cluster.config_path, check=False).stdout
        assert "provisional: the last" in text
    cluster.wait_for_status(lambda status: status["provisional_dead_time_s"] == 0)


def test_reject_block_whose_start_no_clock_has_measured(cluster):
    settings = {"cluster.managers": 1, "trigger.luminosity_block": "2s"}
    cluster.up(settings)
    cluster.signal_node("trigger:0", signal.SIGSTOP)
    cluster.control("start", "--force")
    cluster.kill_cluster()
    cluster.up(settings)
    status = cluster.wait_for_status(lambda status: status["luminosity_blocks"] >= 4)
    assert status["run"] == 1 and sum_dead_time(status, "unmeasured") > 0
    cluster.control("stop")
    wait_until(lambda: (cluster.get_status() or {}).get("settled"))
    # No limit admits such a block.
    result = cluster.call("good-blocks", cluster.data_directory, "--max-dead-time", 1,
                          "--max-uncertainty", 1)
    assert json.loads(result.stdout)["1"][0][0] > 0
    audit = json.loads(cluster.call("audit", cluster.data_directory, "--json").stdout)["audit"]
    assert any("no continuous clock" in warning for warning in audit["warnings"])


def test_stop_hardware_after_restoration_with_a_slow_clock(cluster, detector, monkeypatch):
    settings = {**detector.start(), "readout.buffer_time": "300ms"}
    cluster.up({**settings, **STAGED_RUN, "restart.budget": 4})
    cluster.control("start")
    cluster.wait_for_events()
    save_archives(cluster)
    for _ in range(2):  # The restoration and the next claim raise the fencing token too.
        restart_trigger_twice(cluster)
    cluster.kill_cluster()
    revert_archives_and_remove_log(cluster)
    state_path = cluster.directory / "fault_state"  # A ProcessFaultState whose clock is 1 h behind.
    state_path.write_bytes(struct.pack("qq8xd", 0, -3600 * 10**9, 1).ljust(8192, b"\0"))
    preload = BINARY.parents[1] / "lib/talvik/libtalvik_preload.so"
    with monkeypatch.context() as patch:
        patch.setitem(cluster.environment, "TALVIK_FAULT_STATE", str(state_path))
        patch.setitem(cluster.environment, "LD_PRELOAD",
                      f"{cluster.environment.get('LD_PRELOAD', '')}:{preload}")
        assert "Run 1 was open" in restore_log(cluster).stdout
    cluster.up(settings)
    status = cluster.wait_for_status(
        lambda status: status["settled"] or "obeys another process" in str(status["alarms"]))
    assert status["state"] == "stopped" and status["triggered"] == detector.count_rows("trigger")


def test_count_missed_resume_of_hardware_in_recorded_fraction(cluster, detector):
    cluster.up(detector.start())
    cluster.control("start")
    cluster.wait_for_events()
    cluster.control("pause")
    cluster.wait_for_status(lambda status: status["paused_time_s"] > 0.5)
    with cluster.pause_nodes("trigger:0"):
        cluster.control("resume")
        cluster.wait_for_status(lambda status: status["unreported_time_s"] > 2)
    cluster.wait_for_events()
    cluster.control("stop")
    status = cluster.wait_for_status(lambda status: status["settled"])
    report = json.loads(cluster.call("audit", cluster.data_directory, "--json").stdout)
    for document in (status, report, report["runs"][0]):
        assert document["recorded_fraction"] == pytest.approx(
            1 - document["dead_time_fraction"], abs=0.05)
        assert document["uncounted_time_s"] > 1.5
