"""Writes an archive with the records of ledger version 6, in a built checkout of commit b35095bc.

Usage: record_released_raw.py NEW_DIRECTORY ARCHIVE.tar.xz
"""

import signal

from harness import create_fault
from record_released_data import write_archive
from selection_support import stop_run

SETTINGS = {"cluster.storage_nodes": 3, "trigger.rate": "200Hz", "fragments.mean_size": "60B",
            "selection.accept_fraction": 0.2, "storage.segment_max_age": "300ms",
            "selection.path": [{"name": "jet", "streams": ["express"]},
                               {"name": "dijet", "streams": ["express", "physics"]}],
            "selection.stream": [{"name": "express", "sources": "0-1"}]}
COMMANDS = (["outcomes"], ["dump", "--raw"], ["dump", "--fragments"], ["audit", "--json"],
            ["good-blocks", "--max-dead-time", 1])


def take_runs(cluster):
    """The cluster has an aggregator. Each run has raw fragments and a prescale. Run 1 is pruned.
    Run 2 has a mask and an unmask. Run 3 is open, with a mask, when every process dies."""
    cluster.up({**SETTINGS, "cluster.aggregators": 1},
               [create_fault("misnumber_fragments", "readout:1", length="500ms", fraction=0.2)])
    for run, commands in enumerate(([], ["mask", "unmask"], ["mask"]), start=1):
        cluster.control("start")
        cluster.wait_for_events(300)
        cluster.control("prescale", f"jet={run + 1}")
        for command in commands:
            cluster.control(command, "readout:3")
            cluster.wait_for_events(150)
        cluster.wait_for_events(150)
        if run < 3:
            stop_run(cluster)
    cluster.call("format", "--destination", cluster.directory / "tier-0")
    cluster.call("transfer", cluster.directory / "tier-0", "--config", cluster.config_path,
                 "--run", 1, "--prune", "--redundant", "--drop-raw-data")
    cluster.signal_node("trigger:0", signal.SIGSTOP)


def query_stopped_runs(cluster):
    """Yields a file name and the output of each of COMMANDS, for runs 1 and 2."""
    for run, directory in ((1, cluster.directory / "tier-0"), (2, cluster.data_directory)):
        for command in COMMANDS:
            name = "raw" if "--raw" in command else command[0]
            yield f"{name}-{run}", cluster.call(*command, directory, "--run", run).stdout


def record_answers(cluster):
    answers = cluster.directory / "answers"
    answers.mkdir()
    for name, output in query_stopped_runs(cluster):
        (answers / name).write_text(output)
    (answers / "outcomes-3").write_text(
        cluster.call("outcomes", cluster.data_directory, "--run", 3).stdout)


if __name__ == "__main__":
    write_archive(take_runs, record_answers, ["data", "tier-0", "answers"])
