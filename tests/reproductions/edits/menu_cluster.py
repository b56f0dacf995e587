"""Helpers for the scripts that change the directory of `selection.plugin`."""

import json
import subprocess
import time

from node_cluster import BINARY, wait_until


def restart_node(cluster, node, config_path=None, binary=BINARY):
    """Starts `node` again with `config_path`, which defaults to the cluster's file."""
    if cluster.processes[node].poll() is None:
        cluster.kill_node(node)
        time.sleep(0.5)
    role, index = node.split(":")
    command = [binary, "node", role, "--config", config_path or cluster.config_path, "--id", index]
    with (cluster.directory / f"{role}-{index}.log").open("a") as log:
        cluster.processes[node] = subprocess.Popen(command, stdout=log, stderr=log,
                                                   start_new_session=True)


def edit_cluster_file(cluster, old_text, new_text):
    cluster.config_path.write_text(cluster.config_path.read_text().replace(old_text, new_text))


def list_alarms(cluster):
    return [alarm["code"] for alarm in cluster.get_status().get("alarms", [])]


def take_run(cluster, run):
    """Returns the summary of the new run, whose number must be `run`."""
    wait_until(lambda: cluster.get_status().get("ready"), 40, "the cluster was ready")
    time.sleep(3)
    cluster.send_command("start")
    time.sleep(2)
    cluster.stop_run()
    summary = cluster.run_program("summary", cluster.data_directory, "--run", run, "--json")
    return json.loads(summary.stdout)["runs"][0]
