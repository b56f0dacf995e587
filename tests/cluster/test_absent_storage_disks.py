"""A storage node without its disk proves nothing about the files that the disk holds."""

import re

import pytest

from test_disks import SETTINGS, cluster, unmount_disk, wait_for_command  # noqa: F401
from transfer_support import PRUNE, call_transfer, count_pruned_blocks, take_run


@pytest.mark.parametrize("has_new_disks", [False, True])
def test_confirm_a_loss_only_on_formatted_disks(cluster, has_new_disks: bool) -> None:  # noqa: F811
    def accept_loss():
        return call_transfer(cluster, cluster.directory / "tier-0", "--run", 1, "--jobs", 64,
                             "--allow-lost-events", *PRUNE, check=False)

    cluster.run({**SETTINGS, "cluster.storage_nodes": 2, "trigger.duration": "1s"})
    cluster.up(SETTINGS)  # storage:2 gets the ledger, but no event.
    cluster.wait_for_status(lambda status: status["settled"] and status["storage_nodes"][2]["up"])
    cluster.down()
    disks = [unmount_disk(cluster, f"storage-{index}") for index in range(2)]
    for node in ("storage:0", "storage:1"):
        if node == "storage:0" or has_new_disks:
            cluster.format(node)
    cluster.up(SETTINGS)
    if not has_new_disks:
        wait_for_command(cluster, "storage:1")
        assert accept_loss().returncode == 1 and count_pruned_blocks(cluster) == 0
        disks[1].rename(cluster.data_directory / "storage-1")
    cluster.wait_for_status(lambda status: all(
        node["up"] and node["checked_sequence"] for node in status["storage_nodes"]))
    result = accept_loss()
    assert result.returncode == 0, result.stderr
    assert bool(re.search("lost_events=[1-9]", result.stdout)) == has_new_disks


@pytest.mark.parametrize("lacks_trigger_file", [False, True])
def test_end_the_retirement_of_a_node_without_its_disk(cluster,  # noqa: F811
                                                       lacks_trigger_file: bool) -> None:
    cluster.up(SETTINGS)
    take_run(cluster)
    cluster.down()
    if lacks_trigger_file:
        for path in cluster.data_directory.glob("**/run-000001/block-000000.tvt"):
            path.unlink()
    unmount_disk(cluster, "storage-0")
    cluster.up(SETTINGS)
    cluster.wait_for_status(lambda status: status["settled"])
    scenario = cluster.write_scenario({**SETTINGS, "cluster.retired": "storage:0"})
    result = cluster.call("reload", scenario, "--data", cluster.data_directory, check=False)
    expected_text = "may have a trigger file" if lacks_trigger_file else "storage:0 has stopped"
    assert result.returncode == int(lacks_trigger_file)
    assert expected_text in result.stdout + result.stderr
