"""The trigger node returns on an empty disk, so some stored events have `trigger_record_lost`.
The export's `events/flags` must equal its `outcomes/flags` for each stored event. In the control,
the node is not restarted."""

import shutil
import time

import h5py

from laser_run import start_cluster
from node_cluster import IS_CONTROL, SetupError, run_test

TRIGGER_RECORD_LOST = 4


def test_flags(cluster):
    start_cluster(cluster, 100)
    cluster.send_command("start")
    time.sleep(3)
    if not IS_CONTROL:
        cluster.kill_node("trigger:0")
        shutil.rmtree(cluster.data_directory / "trigger-0")
        cluster.start_node("trigger:0")
    time.sleep(3)
    cluster.stop_run()
    path = cluster.directory / "run.h5"
    result = cluster.run_client("export", "--run", 1, "--output", path)
    if result.returncode != 0:
        raise SetupError(f"talvik export failed: {result.stderr}")
    with h5py.File(path) as file:
        flags = file["events/flags"][:]
        expected_flags = file["outcomes/flags"][:][file["events/event"][:]]
    count, expected_count = (
        (column & TRIGGER_RECORD_LOST != 0).sum() for column in (flags, expected_flags)
    )
    return count != expected_count, (
        f"of {len(flags)} stored events, {expected_count} have trigger_record_lost in "
        f"outcomes/flags, and {count} in events/flags"
    )


run_test(test_flags)
