"""A trigger disk that is empty, or has another history, gives no event a wrong or a lost time."""

import shutil
import time

from harness import wait_until
from namespaces import get_address
from run_support import (NO_RESTARTS, ONE_MANAGER, erase_disk, query_cluster, start_run, take_run,
                         talvik)
from selection_support import stop_run

OPEN_RUN = {**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None}


def test_keep_the_times_of_a_copied_block_with_a_backlog(cluster):
    cluster.up({**OPEN_RUN, "trigger.rate": "50Hz", "trigger.luminosity_block": "2s",
                "readout.buffer_time": "60s", "selection.slots": 3, "selection.hang_events": [5],
                "selection.timeout": "6s"})
    cluster.control("start")
    wait_until(lambda: len(list(
        cluster.data_directory.glob("storage-*/triggers/run-000001/block-000000.tvt"))) == 2)
    cluster.kill_nodes("trigger:0")
    erase_disk(cluster, "trigger:0")
    cluster.start_node("trigger:0")
    cluster.wait_for_events(200)
    stop_run(cluster)
    run = talvik.Run(cluster.data_directory, 1)
    flags = run.load_outcomes(end_event=int(run.load_luminosity_blocks()["end_event"][0]))["flags"]
    assert len(flags) > 0 and not (flags & talvik.Flag.TRIGGER_RECORD_LOST).any()


def test_serve_no_times_of_an_earlier_cluster_without_a_manager(cluster):
    trigger_directory = cluster.data_directory / "trigger-0"
    cluster.up({**OPEN_RUN, "trigger.rate": "1kHz"})
    take_run(cluster, 2000)
    cluster.down()
    earlier_disk = trigger_directory.rename(cluster.directory / "earlier")
    shutil.rmtree(cluster.data_directory)
    cluster.up({**OPEN_RUN, "trigger.rate": "300Hz"})
    take_run(cluster, 300)
    expected = query_cluster(cluster, "outcomes", "--run", 1).stdout
    cluster.down()
    shutil.rmtree(trigger_directory)
    earlier_disk.rename(trigger_directory)
    for node in ("trigger:0", "storage:0"):
        cluster.start_node(node)
    for name in ("trigger-0", "storage-0"):
        wait_until((cluster.directory / f"{name}.log").read_text)

    def check_outcomes():
        """Returns whether storage:0 has answered."""
        result = query_cluster(cluster, "outcomes", "--run", 1, check=False)
        assert expected.startswith(result.stdout)
        assert result.returncode != 0 or result.stdout == expected
        return result.stdout or "trigger:0" in result.stderr

    wait_until(check_outcomes)


def test_count_no_event_of_a_lost_run_with_the_same_number(cluster, detector):
    settings = {**detector.start(), **OPEN_RUN}
    cluster.up(settings)
    take_run(cluster)
    cluster.kill_nodes("storage:0", "storage:1")
    cluster.control("start", "--force")  # Only etcd has this start.
    detector.wait_for_rows("trigger", 500)
    cluster.control("stop", "--no-wait")
    cluster.kill_cluster()
    shutil.rmtree(cluster.data_directory / "etcd-0")
    cluster.call("restore-log", cluster.data_directory, "--to", cluster.data_directory / "etcd-0")
    cluster.up(settings)
    status = take_run(cluster)
    last_run_log = wait_until(lambda: "\nstop," in (
        text := detector.log_path.read_text().rsplit("\nstart,", 1)[1]) and text)
    assert status["triggered"] == last_run_log.count("\ntrigger,")


def test_keep_healthy_sources_if_the_generator_loses_its_disk_and_a_readout(network, cluster):
    settings = network.add_hosts({**OPEN_RUN, "cluster.readouts": 3,
                                  "manager.source_timeout": "5s"})
    next(host for host in settings["host"] if host["nodes"] == ["readout:1"])["address"] = (
        "localhost")
    cluster.up(settings)
    start_run(cluster, 1000)
    with network.drop_packets(f"ip saddr {get_address('trigger:0')} "
                              "ip daddr { 127.0.0.1, 127.2.0.0/24 }"):
        time.sleep(0.3)  # No readout hears of these triggers.
        cluster.kill_nodes("trigger:0", "readout:1")
        time.sleep(0.7)
    erase_disk(cluster, "trigger:0")
    cluster.start_node("trigger:0")
    cluster.wait_for_status(lambda status: status["readouts"][1]["down"])
    time.sleep(3)
    cluster.start_node("readout:1")
    cluster.wait_for_events(1000)
    stop_run(cluster)
    assert {row["missing_sources"] for row in cluster.read_outcomes()} <= {"", "1"}
