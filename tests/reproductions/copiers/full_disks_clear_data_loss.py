"""Both copies of the events of run 1 are lost, and then both disks fall below
`storage.reserved_space`. The alarm `data_loss` must last. The control leaves the space free."""

import os
import shutil
import subprocess
import time

from node_cluster import IS_CONTROL, run_test, wait_until

SETTINGS = """
    trigger.rate = "500Hz"
    trigger.luminosity_block = "1s"
    storage.reserved_space = "100MB"
    storage.segment_size = "16MiB"
    storage.scrub_interval = "1s"
"""


def list_alarms(cluster):
    return {alarm["code"]: alarm["message"] for alarm in cluster.get_status()["alarms"]}


def test_alarm(cluster):
    directories = [cluster.data_directory / f"storage-{index}" for index in range(2)]
    for directory in directories:
        directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", directory], check=True)
    cluster.start_nodes(SETTINGS)
    cluster.send_command("start")
    time.sleep(3)
    cluster.stop_run()
    for directory in directories:
        shutil.rmtree(directory / "events/run-000001")
    wait_until(lambda: "data_loss" in list_alarms(cluster), 30, "data_loss had risen")
    time.sleep(3)
    print("after the loss:", list_alarms(cluster))
    for directory in [] if IS_CONTROL else directories:
        with (directory / "padding").open("w") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - 95_000_000)
    time.sleep(10)
    samples = []
    for _ in range(20):
        samples.append(list_alarms(cluster))
        time.sleep(0.5)
    print("at the end:", samples[-1])
    wrong_count = sum("data_loss" not in alarms for alarms in samples)
    return wrong_count > 0, f"{wrong_count} of {len(samples)} statuses lack data_loss"


run_test(test_alarm)
