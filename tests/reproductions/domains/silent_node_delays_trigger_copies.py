"""A silent storage node delays the copies of the open run's trigger record on the other nodes.

The trigger's disk is replaced during run 1, so that one block has no original file. During run 2,
storage:2 stops answering. The control keeps the trigger's disk.
"""

import shutil
import signal
import time

from service_cluster import IS_CONTROL, Cluster, create_example_hosts, run_script

MAX_DELAY_S = 4


def list_blocks(directory):
    return {path.name for path in directory.glob("run-000002/*.tvt")}


def check_copy_delay(directory):
    cluster = Cluster(directory, create_example_hosts(), storage={"segment_max_age": "1s"})
    trigger_directory = cluster.get_directory(11) / "trigger-0"
    cluster.start_nodes(*cluster.list_nodes())
    cluster.wait_until_ready()
    cluster.start_run()
    time.sleep(2.5)
    trigger = cluster.node_processes.pop("trigger:0")
    trigger.kill()
    trigger.wait()
    if not IS_CONTROL:
        shutil.rmtree(trigger_directory)
    cluster.start_nodes("trigger:0")
    time.sleep(3)
    cluster.stop_run()
    cluster.start_run()
    time.sleep(3)

    cluster.node_processes["storage:2"].send_signal(signal.SIGSTOP)
    deadline = time.monotonic() + 35
    lags = []
    while time.monotonic() < deadline:
        copied_blocks = set()
        for index in range(2):
            copied_blocks |= list_blocks(
                cluster.get_directory(21 + index) / f"storage-{index}/triggers"
            )
        # A block lasts 1 s, and the last one is open.
        lags.append(len(list_blocks(trigger_directory) - copied_blocks) - 1)
        time.sleep(1)
    print(f"closed blocks without a copy, each second: {lags}; alarms={cluster.list_alarms()}")
    return max(lags) <= MAX_DELAY_S, (
        f"expected at most {MAX_DELAY_S} closed blocks without a copy; got {max(lags)}"
    )


run_script(check_copy_delay)
