"""While one storage node restarts every second, two healthy nodes restore no copy of a lost node.

Trigger: several faults: storage:3 is lost, and storage:2 is in a restart loop, as under
talvik-node@.
Expected: storage:0 copies its single batches to storage:1. Got: not one Relocation commits while
the loop lasts; the control needs 10 s. (With one domain for each node, copies go only to the
looping node.)
Cause: each new process is committed as a StorageChange (storage_monitor.cpp), which ends every
node's term (storage/context.h) and discards its group of up to 256 MiB (relocator.cpp).
"""

import contextlib
import subprocess
import threading
import time

from harness import BINARY
from run_support import NO_RESTARTS, ONE_MANAGER, take_run

# A group takes about 8 s at this rate; a full one takes 1.3 s at the default.
SETTINGS = {**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None, "cluster.storage_nodes": 4,
            "storage.timeout": "2s", "storage.repair_rate": "2MB/s", "trigger.rate": "100Hz",
            "fragments.mean_size": "25kB", "selection.accept_fraction": 1,
            "node": [{"target": f"storage:{index}", "failure_domain": f"rack-{index % 2}"}
                     for index in range(4)]}
RESTART_INTERVAL_S = 1
OBSERVATION_TIME_S = 40


def count_single_copies(cluster):
    """Returns the number of events whose holders are storage:0 and the lost storage:3."""
    return sum(set(row["storage_nodes"].split()) == {"0", "3"} for row in cluster.read_outcomes())


@contextlib.contextmanager
def restart_repeatedly(cluster, node):
    """Ends and starts `node` every RESTART_INTERVAL_S, on a thread that waits for nothing else."""
    role, index = node.split(":")
    is_finished = threading.Event()

    def run_loop():
        while not is_finished.is_set():
            with subprocess.Popen(
                    [BINARY, "node", role, "--config", cluster.config_path, "--id", index],
                    env=cluster.environment, stderr=subprocess.DEVNULL) as process:
                time.sleep(RESTART_INTERVAL_S)
                process.kill()

    cluster.kill_nodes(node)
    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def test_restore_copies_while_another_node_restarts(cluster, has_fault):
    cluster.up(SETTINGS)
    take_run(cluster, 600)
    initial_count = count_single_copies(cluster)
    assert initial_count > 0
    with restart_repeatedly(cluster, "storage:2") if has_fault else contextlib.nullcontext():
        cluster.kill_nodes("storage:3")
        deadline = time.monotonic() + OBSERVATION_TIME_S
        while (remaining_count := count_single_copies(cluster)) and time.monotonic() < deadline:
            time.sleep(1)
    assert remaining_count == 0, (
        f"{remaining_count} of {initial_count} events of storage:0 still have one copy after "
        f"{OBSERVATION_TIME_S} s")
