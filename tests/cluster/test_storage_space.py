"""Storage that fills up or is being emptied, and what the shift sees of it."""

import re
import shutil
import signal

import pytest

from control_api import request_from_active_manager
from harness import create_fault, wait_until
from selection_support import find_alarm, stop_run
from transfer_support import SETTINGS, SMALL_DISK_SETTINGS, start_with_small_storage, take_run


def test_raise_busy_while_the_open_block_can_still_be_stored(cluster, start_transfer, tmp_path):
    """The incomplete events of one luminosity block would fill the disks four times."""
    settings = {**SMALL_DISK_SETTINGS, "selection.accept_fraction": 0.01,
                "trigger.luminosity_block": "3s", "manager.source_timeout": "1h"}
    faults = [create_fault("corrupt_fragments", "readout:1", length="1h")]
    start_with_small_storage(cluster, settings, faults, 10_000_000)
    transfer = start_transfer(tmp_path / "tier-0", "--run", 1, "--prune", "--redundant")
    cluster.control("start")
    wait_until(lambda: cluster.wait_for_status(bool)["incomplete"] > 800, timeout=90)
    cluster.control("mask", "readout:1")
    cluster.wait_for_events(1000)
    status = stop_run(cluster)
    assert any(part["cause"].startswith("storage") for part in status["dead_times"])
    wait_until(lambda: transfer.poll() is not None)
    cluster.call("audit", tmp_path / "tier-0")


@pytest.mark.parametrize("options", [["--prune", "--redundant"], []])
def test_report_the_backlog_of_a_stopped_transfer(cluster, start_transfer, tmp_path, options):
    cluster.up({**SETTINGS, "trigger.luminosity_block": "200ms"})
    cluster.control("start")
    status = cluster.wait_for_status(lambda status: status["transfer"]["backlog_bytes"] > 0)
    assert not status["transfer"]["followed"]
    transfer = start_transfer(tmp_path / "tier-0", *options)
    wait_until(lambda: list(tmp_path.glob("tier-0/*/blocks/*")))
    transfer.kill()
    status = cluster.wait_for_status(lambda status: find_alarm(status, "transfer_backlog"))
    assert status["transfer"]["backlog_s"] > status["transfer"]["max_backlog_s"]
    metrics = request_from_active_manager(cluster, "/metrics")
    for unit, member in [("bytes", "backlog_bytes"), ("seconds", "backlog_s")]:
        value = re.search(rf"^talvik_transfer_backlog_{unit} (.*)", metrics, re.MULTILINE)[1]
        assert float(value) >= status["transfer"][member] > 0
    assert re.search(r"transfer +backlog of",
                     cluster.call("status", "--config", cluster.config_path).stdout)
    start_transfer(tmp_path / "tier-0", *options)
    stop_run(cluster)
    status = cluster.wait_for_status(lambda status: status["transfer"]["backlog_s"] == 0)
    assert status["transfer"]["backlog_bytes"] == 0 and not find_alarm(status, "transfer_backlog")


@pytest.mark.parametrize("has_ledger", [True, False])
def test_hand_over_only_copies_of_a_retired_node_after_a_restart(cluster, has_ledger):
    """The new nodes can count the unavailable batches only if they have the ledger of the run."""
    settings = {"cluster.storage_nodes": 4, "storage.segment_max_age": "500ms",
                "restart.policy": "never"}
    cluster.up({**settings, "cluster.storage_nodes": 2})
    cluster.control("start")
    cluster.wait_for_events(1500)  # By then, etcd has trimmed the start of the ledger.
    stop_run(cluster)
    cluster.down()
    if has_ledger:
        cluster.up(settings)
        cluster.wait_for_status(lambda status: all(
            node["published_sequence"] >= status["run_stop_sequence"]
            for node in status["storage_nodes"]))
        cluster.down()
    shutil.rmtree(cluster.data_directory / "storage-1")
    disk = (cluster.data_directory / "storage-0").rename(cluster.directory / "disk")

    settings["cluster.retired"] = "storage:0-1"
    reload = ["reload", cluster.scenario_path, "--data", cluster.data_directory]
    cluster.up(settings)
    alarm = "copies_unavailable" if has_ledger else "copies_unchecked"
    wait_until(lambda: find_alarm(cluster.wait_for_status(bool), alarm), timeout=60)
    timeout = [] if has_ledger else ["--timeout", "2s"]
    result = cluster.call(*reload, *timeout, check=False)
    message = "only on storage nodes that are down" if has_ledger else "not yet compared"
    assert result.returncode == 1 and message in result.stderr
    cluster.call("down", "--data", cluster.data_directory, *timeout, check=has_ledger)

    disk.rename(cluster.data_directory / "storage-0")
    cluster.up(settings)
    cluster.call(*reload)
    cluster.wait_for_status(lambda status: not status["alarms"])
    cluster.down()
    shutil.rmtree(cluster.data_directory / "storage-0")
    cluster.audit()
    assert {" ".join(sorted(row["storage_nodes"].split()))
            for row in cluster.read_outcomes()} == {"", "2 3"}


def test_lose_a_disk_during_a_retirement(cluster):
    settings = {"cluster.storage_nodes": 2, "storage.segment_max_age": "500ms",
                "storage.timeout": "2s", "storage.repair_rate": "1kB/s", "restart.policy": "never"}
    cluster.up(settings)
    take_run(cluster)
    reload = ["reload", cluster.scenario_path, "--data", cluster.data_directory]
    settings["cluster.storage_nodes"] = 4
    cluster.write_scenario(settings)
    cluster.call(*reload)

    def start_retirement(index):
        settings["cluster.retired"] = f"storage:0-{index}"
        cluster.write_scenario(settings)
        assert "still holds copies" in cluster.call(*reload, "--timeout", "1s", check=False).stderr
        cluster.wait_for_status(lambda status: not status["storage_nodes"][index]["up"])

    start_retirement(0)
    cluster.signal_node("storage:1", signal.SIGKILL)
    wait_until(lambda: not cluster.find_node("storage:1"))
    shutil.rmtree(cluster.data_directory / "storage-1")
    start_retirement(1)
    cluster.call("down", "--data", cluster.data_directory, "--timeout", "1s", check=False)

    cluster.up(settings)
    wait_until(lambda: find_alarm(cluster.wait_for_status(bool), "single_copy"), timeout=60)
    start_retirement(1)
    cluster.call("down", "--data", cluster.data_directory, "--timeout", "1s", check=False)
    cluster.up({**settings, "storage.repair_rate": None})
    cluster.call(*reload)
    cluster.down()
    shutil.rmtree(cluster.data_directory / "storage-0")
    cluster.audit()


def test_leave_the_space_of_undecided_events_during_a_repair(cluster):
    settings = {**SMALL_DISK_SETTINGS, "selection.accept_fraction": 1.0, "trigger.rate": 50,
                "trigger.luminosity_block": "1h", "storage.timeout": "2s",
                "restart.policy": "never"}
    start_with_small_storage(cluster, settings, [], 20_000_000)
    cluster.control("start")
    cluster.wait_for_status(lambda status: status["accepted"] >= 330)
    cluster.signal_nodes(["filter:0", "filter:1"], signal.SIGSTOP)
    cluster.wait_for_status(lambda status: status["vetoed"] > 100)
    cluster.signal_node("storage:2", signal.SIGKILL)
    status = cluster.wait_for_status(lambda status: not status["storage_nodes"][2]["up"])
    cluster.wait_for_status(lambda later: later["run_time_s"] > status["run_time_s"] + 3)
    cluster.control("stop", "--no-wait")
    for node in ("filter:0", "filter:1"):
        cluster.signal_node(node, signal.SIGCONT)
    cluster.wait_for_status(lambda status: status["state"] == "stopped")
