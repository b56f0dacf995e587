"""After one uncommitted raw batch, the retirement of a storage node cannot end until the run stops.

Trigger: several faults: a source misnumbers fragments for 6 s, and the manager hangs for 2.5 s and
restarts.
Expected: `talvik reload` returns within seconds, as it does without that outage. Got: it waits for
the rest of the run without an alarm, and the file's committed batches stay staged.
Cause: a raw batch covers no event, so only the stop of the run resolves one that was not committed
(storage/intake/staging_area.cpp), and `published_sequence` stays at its file.
"""

import time

from harness import create_fault
from run_support import ONE_MANAGER, start_run, wait_for_blocks

SETTINGS = {**ONE_MANAGER, "trigger.duration": None, "cluster.storage_nodes": 3,
            "storage.segment_max_age": "1s"}
FAULTS = [create_fault("misnumber_fragments", "readout:1", at="0s", length="6s", fraction=0.2)]


def test_retire_storage_node_during_run(cluster, has_fault):
    cluster.up(SETTINGS, FAULTS)
    start_run(cluster, 1000)
    if has_fault:
        with cluster.pause_nodes("manager:0"):
            time.sleep(2.5)  # The readout repeats its raw batch, and no report is committed.
            cluster.kill_nodes("manager:0")
    wait_for_blocks(cluster, 20)
    scenario_path = cluster.write_scenario({**SETTINGS, "cluster.retired": ["storage:0"]}, FAULTS)
    result = cluster.call("reload", scenario_path, "--data", cluster.data_directory,
                          "--timeout", "30s", check=False)
    status = cluster.get_status()
    assert status["storage_nodes"][0]["retired"]
    assert result.returncode == 0, (
        f"sequence={status['sequence']} alarms={status['alarms']} published_sequence="
        f"{[node['published_sequence'] for node in status['storage_nodes']]}: "
        f"{result.stderr[-200:]}")
