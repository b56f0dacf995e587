"""Writes an archive with the records of ledger version 5, with the released build in TALVIK_BINARY.

Usage: record_released_faults.py NEW_DIRECTORY ARCHIVE.tar.xz
"""

import shutil
import signal
import tempfile

from harness import wait_until
from record_released_data import write_archive
from selection_support import stop_run

SETTINGS = {"cluster.storage_nodes": 3, "trigger.rate": "200Hz", "fragments.mean_size": "60B",
            "selection.accept_fraction": 0.1, "storage.segment_max_age": "300ms",
            "trigger.type": [{"id": 0}, {"id": 7, "fraction": 0.5}], "restart.policy": "never"}
CONFIGURED_MENU = """[selection]
accept_fraction = 0.2
path = [{name = "jet", prescale = 2, streams = ["express"]}]
"""


def replace_trigger_disk(cluster):
    cluster.signal_node("trigger:0", signal.SIGKILL)
    wait_until(lambda: not cluster.find_node("trigger:0"))
    shutil.move(cluster.data_directory / "trigger-0", cluster.directory / "replaced-trigger")
    return cluster.spawn("node", "trigger", "--config", cluster.config_path, "--id", 0)


def take_runs(cluster):
    """In run 1, the trigger's disk is replaced; the old one is in replaced-trigger. Run 2 has a
    configured menu, a pause and a prescale. Run 3 has lost its first events, and is transferred
    without them. Run 4 is open when every process dies, and has the configured menu too."""
    cluster.up(SETTINGS)
    cluster.control("start")
    cluster.wait_for_events(350)
    trigger = replace_trigger_disk(cluster)
    cluster.wait_for_events(300)
    stop_run(cluster)
    (cluster.directory / "menu.toml").write_text(CONFIGURED_MENU)
    cluster.control("configure", cluster.directory / "menu.toml")
    for commands in ([["pause"], ["resume"], ["prescale", "jet=3"]], []):
        cluster.control("start")
        cluster.wait_for_events(200)
        for command in commands:
            cluster.control(*command)
        cluster.wait_for_events(300)
        stop_run(cluster)
    for path in cluster.data_directory.glob("storage-*/events/run-000003/*.tve"):
        if int(path.name.split("-")[0]) < 50:
            path.unlink()
    transfer = ["transfer", cluster.directory / "tier-0", "--config", cluster.config_path]
    cluster.call(*transfer, "--run", 1)
    cluster.call(*transfer, "--run", 3, "--allow-lost-events", "--prune", "--redundant")
    cluster.control("start")
    cluster.wait_for_events(350)
    trigger.send_signal(signal.SIGSTOP)


def take_runs_on_another_mount(cluster):
    """The ledger gets NodeMounts records. The data directory is then moved from that mount."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        cluster.data_directory.symlink_to(directory)
        try:
            take_runs(cluster)
        finally:
            cluster.close()
        cluster.data_directory.unlink()
        shutil.copytree(directory, cluster.data_directory, ignore=shutil.ignore_patterns("*.sock"))


def record_answers(cluster):
    answers = cluster.directory / "answers"
    answers.mkdir()
    for run in (1, 2, 3, 4):
        commands = [["outcomes"]] + [["dump", "--fragments"]] * (run < 3)
        commands += [["audit", "--json", "--allow-lost-trigger-record"],
                     ["good-blocks", "--max-dead-time", 1]] * (run < 4)
        for command in commands:
            (answers / f"{command[0]}-{run}").write_text(
                cluster.call(*command, cluster.data_directory, "--run", run).stdout)


if __name__ == "__main__":
    write_archive(take_runs_on_another_mount, record_answers,
                  ["data", "tier-0", "replaced-trigger", "answers"])
