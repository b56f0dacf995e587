"""Both copies of a run's event files are lost. The operator restores the first file to one node and
the second to the other. The later files stay lost, so `data_loss` must go on naming their events.
The control restores both files to one node."""

import re
import shutil
import time

from node_cluster import IS_CONTROL, SetupError, run_test, wait_until

# The low `repair_rate` stands for files of the usual size.
SETTINGS = """
    trigger.rate = "2kHz"
    trigger.luminosity_block = "1s"
    storage.segment_max_age = "3s"
    storage.scrub_interval = "1s"
    storage.repair_rate = "50kB/s"
"""


def list_alarms(cluster):
    return {alarm["code"]: alarm["message"] for alarm in cluster.get_status()["alarms"]}


def test_alarm(cluster):
    cluster.start_nodes(SETTINGS)
    cluster.send_command("start")
    time.sleep(11)
    cluster.stop_run()
    directories = [
        cluster.data_directory / f"storage-{index}/events/run-000001" for index in (0, 1)
    ]
    backups = []
    for index, directory in enumerate(directories):
        backups.append(sorted(directory.rename(cluster.directory / f"backup-{index}").iterdir()))
    if min(map(len, backups)) < 3:
        raise SetupError("run=1 has fewer than 3 event files")
    wait_until(lambda: "data_loss" in list_alarms(cluster), 30, "data_loss had risen")
    time.sleep(4)
    print("after the loss:", list_alarms(cluster))
    for file_index, node_index in enumerate((0, 0) if IS_CONTROL else (0, 1)):
        directories[node_index].mkdir(exist_ok=True)
        shutil.move(backups[node_index][file_index], directories[node_index])
    counts = []
    for _ in range(80):
        match = re.search(r"(\d+) stored events", list_alarms(cluster).get("data_loss", ""))
        counts.append(int(match[1]) if match else 0)
        time.sleep(0.5)
    if "single_copy" in list_alarms(cluster) or counts[-1] == 0:
        raise SetupError("the repair has not ended, or has left no lost event")
    print("events that data_loss names:", counts)
    wrong_count = sum(count < counts[-1] for count in counts)
    return wrong_count > 0, (
        f"{wrong_count} of {len(counts)} statuses name fewer than the {counts[-1]} lost events"
    )


run_test(test_alarm)
