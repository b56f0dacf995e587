"""Open bugs of the operator's tools and procedures. Each test is expected to fail."""

import re
import shutil
import signal
from pathlib import Path

import h5py
import pytest

from harness import Cluster, create_host_network, wait_until
from test_good_blocks import list_good_blocks
from test_verification import RETIRE, prune_first_of_two_runs
from transfer_support import PRUNE, SETTINGS, call_transfer, read_summary, take_run


@pytest.mark.xfail(strict=False, reason="an alarm's message lists at most 16 ranges of nodes")
def test_name_every_node_of_an_alarm(cluster: Cluster) -> None:
    def parse_alarm(status: dict) -> tuple[list[int], int]:
        """Returns the indices that `readout_down` names, and the number of all its nodes."""
        message = "".join(alarm["message"] for alarm in status["alarms"]
                          if alarm["code"] == "readout_down")
        match = re.match(r"readout:([\d,]+)(?: and (\d+) more)?", message)
        if not match:
            return [], 0
        indices = list(map(int, match[1].split(",")))
        return indices, len(indices) + int(match[2] or 0)

    cluster.up({"cluster.readouts": 33, "trigger.rate": "20Hz", "restart.policy": "never",
                "manager.source_timeout": "3s"})
    cluster.control("start")
    cluster.wait_for_events(1)
    failed_indices = list(range(0, 33, 2))
    for index in failed_indices:
        cluster.signal_node(f"readout:{index}", signal.SIGKILL)
    status = cluster.wait_for_status(lambda status: parse_alarm(status)[1] == len(failed_indices))
    assert parse_alarm(status)[0] == failed_indices


@pytest.mark.xfail(strict=False, reason="the check for pruned runs skips retired runs")
def test_stop_transfer_after_retired_run_has_disappeared(cluster: Cluster, tmp_path: Path) -> None:
    destination = tmp_path / "tier-0"
    prune_first_of_two_runs(cluster, destination)
    call_transfer(cluster, destination, *RETIRE, "--run", 1)
    assert read_summary(cluster)["retired"] and not read_summary(cluster, 2)["pruned"]
    shutil.rmtree(destination / "run-000001")
    result = call_transfer(cluster, destination, *PRUNE, check=False)
    assert (result.returncode, read_summary(cluster, 2)["pruned"]) == (1, False)


@pytest.mark.xfail(strict=False, reason="running nodes keep dialing a manager's old address")
def test_fail_over_to_manager_with_new_address(cluster: Cluster) -> None:
    network = create_host_network()
    hosts = {2: ["trigger", "readout", "filter", "storage:0", "etcd"], 3: ["storage:1"],
             4: ["manager:0-1"], 5: ["manager:2"]}

    def start_hosts(*numbers: int) -> None:
        cluster.config_path = cluster.write_scenario({"host": [
            {"address": f"{network}.{number}", "nodes": nodes,
             "data_directory": cluster.data_directory / str(number)}
            for number, nodes in hosts.items()]})
        for number in numbers:
            cluster.call("up", cluster.config_path, "--host", f"{network}.{number}")
        cluster.wait_for_status(lambda status: status["ready"])

    def stop_hosts(*numbers: int) -> None:
        for number in numbers:
            cluster.call("down", "--data", cluster.data_directory / str(number))

    start_hosts(2, 3, 4, 5)
    stop_hosts(5, 4)
    hosts[6] = hosts.pop(5)
    start_hosts(4, 6)
    stop_hosts(4)
    wait_until(lambda: (cluster.get_status() or {}).get("ready"), 10)


@pytest.mark.xfail(strict=False, reason="9.3: only the prune records a loss in the ledger")
def test_omit_good_block_with_lost_events_before_pruning(cluster: Cluster, tmp_path: Path) -> None:
    cluster.up({"storage.segment_max_age": "300ms"})
    take_run(cluster, 750)
    intact_blocks = list_good_blocks(cluster, cluster.data_directory)
    for path in cluster.data_directory.glob("storage-*/events/*/*.tve"):
        if int(path.name.split("-")[0]) < 100:
            path.unlink()
    call_transfer(cluster, tmp_path / "tier-0", "--run", 1, "--allow-lost-events")
    expected = list_good_blocks(cluster, tmp_path / "tier-0")
    assert expected != intact_blocks
    assert list_good_blocks(cluster, f"--config={cluster.config_path}") == expected


@pytest.mark.xfail(strict=False, reason="a stream file has no flag but the selection error")
def test_export_all_event_flags_from_stream_files(cluster: Cluster, tmp_path: Path) -> None:
    def export_flags(path: Path) -> dict[int, int]:
        output_path = tmp_path / f"{path.name}.h5"
        cluster.call("export", path, "--run", 1, "--stream", "physics", "--output", output_path)
        with h5py.File(output_path) as file:
            return dict(zip(file["events/event"][:].tolist(), file["events/flags"][:].tolist()))

    cluster.run(SETTINGS)
    for path in cluster.data_directory.rglob("*.tvt"):
        path.unlink()
    destination = tmp_path / "tier-0"
    cluster.call("transfer", destination, "--data", cluster.data_directory,
                 "--allow-lost-trigger-record")
    expected = export_flags(destination)
    flags = export_flags(destination / "run-000001/streams/physics")
    assert any(expected.values()) and flags.keys() == expected.keys()
    assert flags == expected
