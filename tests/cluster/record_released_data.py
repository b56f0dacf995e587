"""Writes an archive for test_released_data.py with the released build in TALVIK_BINARY.

Usage: record_released_data.py NEW_DIRECTORY ARCHIVE.tar.xz
"""

import signal
import subprocess
import sys
from pathlib import Path

from harness import Cluster, create_fault

SETTINGS = {"cluster.storage_nodes": 3, "trigger.rate": "200Hz", "fragments.mean_size": "60B",
            "selection.accept_fraction": 0.05, "trigger.luminosity_block": "1s",
            "selection.path": [{"name": "jet", "streams": ["express"]}]}


def take_runs(cluster):
    # Run 1: relocations, a readout's gap, a failover, a restarted trigger and selection errors.
    cluster.run({**SETTINGS, "trigger.duration": "20s", "storage.timeout": "2s",
                 "selection.throw_events": [7, 300]},
                [create_fault("restart", "readout:1", at="1s", disk="empty"),
                 create_fault("restart", "manager:leader", at="3s"),
                 create_fault("restart", "trigger:0", at="6s"),
                 create_fault("pause", "storage:2", at="9s", length="6s")])
    cluster.up(SETTINGS)
    # Run 2 is pruned. Run 3 has a pause and a mask, which runs 4 and 5 inherit.
    for commands in ([], [["pause"], ["resume"], ["mask", "readout:3"]], []):
        cluster.control("start")
        cluster.wait_for_events(250)
        for command in commands:
            cluster.control(*command, "--comment", "recorded")
        cluster.wait_for_events(250)
        cluster.control("stop")
        cluster.wait_for_status(lambda status: status["state"] == "stopped" and status["settled"])
    cluster.call("format", "--destination", cluster.directory)
    cluster.call("copy", "--config", cluster.config_path, "--run", 2, "--prune",
                 "--to", cluster.directory / "copy")
    # Run 5 is open when every process dies.
    cluster.control("start")
    cluster.wait_for_events(500)
    cluster.signal_node("trigger:0", signal.SIGSTOP)
    cluster.close()


def record_answers(cluster):
    answers = cluster.directory / "answers"
    answers.mkdir()
    for run in range(1, 6):
        commands = [["outcomes"]] + [["audit", "--json"]] * (run < 5)
        commands += [["dump", "--fragments"]] * (run in (1, 3, 4))
        for command in commands:
            (answers / f"{command[0]}-{run}").write_text(
                cluster.call(*command, cluster.data_directory, "--run", run).stdout)


def write_archive(run_cluster, write_answers, directory_names):
    """Runs a cluster in sys.argv[1], and writes its `directory_names` to the file sys.argv[2]."""
    cluster = Cluster(Path(sys.argv[1]).resolve())
    try:
        run_cluster(cluster)
    finally:
        cluster.close()
    write_answers(cluster)
    subprocess.run(["tar", "--create", "--xz", "--file", sys.argv[2], "--directory", sys.argv[1],
                    "--exclude=logs", "--exclude=*.log", "--exclude=*.tmp", "--exclude=*.sock",
                    "--exclude=api_token", *directory_names], check=True)


if __name__ == "__main__":
    write_archive(take_runs, record_answers, ["data", "copy", "answers"])
