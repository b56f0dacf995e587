"""A node that starts before its disk is mounted confirms no loss, and hides none."""

import pytest

from run_support import NO_RESTARTS, ONE_MANAGER, start_run, take_run, talvik
from transfer_support import PRUNE, call_transfer

OPEN_RUN = {**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None, "cluster.storage_nodes": 3,
            "storage.timeout": "3s", "storage.segment_max_age": "500ms"}


def restart_in_mount_point(cluster, node):
    """Returns the path of the disk, in place of which `node` finds an empty directory."""
    cluster.formats_disks = False
    cluster.kill_nodes(node)
    mount_point = cluster.data_directory / node.replace(":", "-")
    disk = mount_point.rename(cluster.directory / mount_point.name)
    mount_point.mkdir()
    cluster.start_node(node)
    return disk


def test_give_up_no_event_whose_holders_lack_their_disks(cluster, tmp_path):
    cluster.up(OPEN_RUN)
    accepted_count = take_run(cluster, 1000)["accepted"]
    disks = [restart_in_mount_point(cluster, f"storage:{index}") for index in (0, 1)]
    cluster.wait_for_status(
        lambda status: not any(node["up"] for node in status["storage_nodes"][:2]))
    transfer = [tmp_path / "tier-0", *PRUNE, "--run", 1, "--allow-lost-events"]
    assert call_transfer(cluster, *transfer, check=False).returncode == 1
    for disk in disks:
        disk.rename(cluster.data_directory / disk.name)  # It fails if the node has written there.
    cluster.wait_for_status(
        lambda status: status["settled"] and all(node["up"] for node in status["storage_nodes"]))
    call_transfer(cluster, *transfer)
    assert len(list(talvik.Run(tmp_path / "tier-0/run-000001", 1))) == accepted_count


def test_settle_and_end_a_reload_while_an_absent_disk_may_have_a_trigger_file(cluster):
    cluster.up(OPEN_RUN)
    take_run(cluster, 500)
    cluster.down()
    for path in cluster.data_directory.glob("**/run-000001/block-000000.tvt"):
        path.unlink()
    cluster.up(OPEN_RUN)
    restart_in_mount_point(cluster, "storage:0")
    cluster.wait_for_status(
        lambda status: status["settled"] and not status["storage_nodes"][0]["up"])
    scenario = cluster.write_scenario({**OPEN_RUN, "cluster.retired": "storage:0"})
    result = cluster.call("reload", scenario, "--data", cluster.data_directory, check=False)
    assert result.returncode == 0 or "trigger file" in result.stdout + result.stderr


def test_lower_the_recorded_fraction_while_the_trigger_node_lacks_its_disk(cluster):
    cluster.up(OPEN_RUN)
    start_run(cluster, 500)
    restart_in_mount_point(cluster, "trigger:0")
    status = cluster.wait_for_status(lambda status: (status["dead_time_fraction"] or 0) > 0.6)
    assert status["dead_time_fraction"] + status["recorded_fraction"] == pytest.approx(1, abs=0.1)
