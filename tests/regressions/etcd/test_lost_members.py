"""The outcome log after the loss of etcd's disks."""

import json
import shutil

from control_api import get_active_node, request_from_active_manager
from harness import wait_until
from run_support import NO_RESTARTS, ONE_MANAGER, erase_disk, query_json, take_run


def restore_log(cluster, member_count):
    directories = [cluster.data_directory / f"etcd-{index}" for index in range(member_count)]
    cluster.call("restore-log", cluster.data_directory, "--to", *directories)


def test_answer_a_repeated_request_after_a_restoration(cluster):
    command = {"command": "mask", "target": "readout:1", "request_id": 4711}
    cluster.up({**ONE_MANAGER, "trigger.duration": None})
    expected = json.loads(request_from_active_manager(cluster, "/v1/commands", command))
    cluster.control("unmask", 1)
    take_run(cluster)
    cluster.down()
    shutil.rmtree(cluster.data_directory / "etcd-0")
    restore_log(cluster, 1)
    cluster.up({**ONE_MANAGER, "trigger.duration": None})
    assert json.loads(request_from_active_manager(cluster, "/v1/commands", command)) == expected
    assert sum(entry["message"].startswith("mask") for entry in query_json(cluster, "log")
               if entry["kind"] == "command") == 1


def test_write_nothing_to_the_lagging_log_of_the_last_member(cluster):
    settings = {**NO_RESTARTS, "trigger.duration": None}
    cluster.up(settings)
    index = 1 if get_active_node(take_run(cluster)) == "manager:2" else 2
    lost_nodes = [f"{role}:{other}" for role in ("manager", "etcd") for other in range(3)
                  if other != index]
    with cluster.pause_nodes(f"manager:{index}"):
        cluster.kill_nodes(f"etcd:{index}")
        cluster.control("mask", 1, "--timeout", "1min")
        sequence = cluster.wait_for_status(bool)["sequence"]
        cluster.wait_for_status(lambda status: all(
            node["archived_sequence"] >= sequence for node in status["storage_nodes"]))
        cluster.kill_nodes(*lost_nodes)
    cluster.start_node(f"etcd:{index}")
    for node in lost_nodes:
        if node.startswith("etcd"):
            erase_disk(cluster, node)
        cluster.start_node(node)
    log_path = cluster.data_directory / f"logs/manager-{index}.log"
    wait_until(lambda: "the outcome log is refused" in log_path.read_text())
    assert cluster.control("drain", 0, "--timeout", "5s", check=False).returncode != 0
    cluster.kill_cluster()
    restore_log(cluster, 3)
    cluster.up(settings)
    assert cluster.wait_for_status(lambda status: status["ready"])["readouts"][1]["masked"]
