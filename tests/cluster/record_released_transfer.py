"""Writes an archive with a transfer destination, with the released build in TALVIK_BINARY.

Usage: record_released_transfer.py NEW_DIRECTORY ARCHIVE.tar.xz
"""

import signal

from record_released_data import write_archive

SETTINGS = {"cluster.storage_nodes": 3, "trigger.rate": "200Hz", "fragments.mean_size": "60B",
            "selection.accept_fraction": 0.05, "selection.throw_events": [7],
            "storage.segment_max_age": "500ms",
            "selection.path": [{"name": "jet", "streams": ["express", "physics"]}]}


def take_runs(cluster):
    """Run 1 is retired, run 2 is pruned, and run 3 is only transferred. Run 4 is open when every
    process dies, with pruned blocks, then transferred ones, then some that are neither."""
    transfer = ["transfer", cluster.directory / "tier-0", "--config", cluster.config_path, "--run"]
    prune = ["--prune", "--redundant"]
    cluster.call("format", "--destination", cluster.directory / "tier-0")
    cluster.up(SETTINGS)
    for run in (1, 2, 3, 4):
        cluster.control("start")
        cluster.wait_for_events(150)
        cluster.control("prescale", f"jet={1 + run % 2}")
        cluster.wait_for_events(200)
        if run < 4:
            cluster.control("stop")
            cluster.wait_for_status(lambda status: status["settled"])
    for arguments in ([1, *prune, "--retire"], [2, *prune], [3], [4, *prune], [4]):
        cluster.call(*transfer, *arguments)
        if arguments[0] == 4:
            cluster.wait_for_events(200)
    cluster.signal_node("trigger:0", signal.SIGSTOP)


def record_answers(cluster):
    answers = cluster.directory / "answers"
    answers.mkdir()
    for run in (1, 2, 3):
        for command in (["outcomes"], ["audit", "--json"], ["dump", "--fragments"]):
            (answers / f"{command[0]}-{run}").write_text(
                cluster.call(*command, cluster.directory / "tier-0", "--run", run).stdout)
    (answers / "outcomes-4").write_text(
        cluster.call("outcomes", cluster.data_directory, "--run", 4).stdout)


if __name__ == "__main__":
    write_archive(take_runs, record_answers, ["data", "tier-0", "answers"])
