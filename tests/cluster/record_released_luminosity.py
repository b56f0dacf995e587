"""Writes the archive of test_luminosity.py with the released build in TALVIK_BINARY.

Usage: record_released_luminosity.py NEW_DIRECTORY ARCHIVE.tar.xz

It holds one transferred run. Luminosity block 1 has a selection error. Event 250 of block 2 hangs
until the trigger has lost its disk, so the events of the next blocks move into block 2.
"""

import subprocess
import sys
from pathlib import Path

from harness import Cluster
from selection_support import stop_run
from test_luminosity import replace_trigger_disk, wait_for_blocks

SETTINGS = {"trigger.rate": "200Hz", "trigger.arrivals": "periodic", "fragments.mean_size": "60B",
            "selection.throw_events": [150], "selection.hang_events": [250],
            "selection.timeout": "4s", "selection.slots": 3, "readout.buffer_time": "10s",
            "selection.path": [{"name": "jet", "streams": ["physics"]}]}

if __name__ == "__main__":
    cluster = Cluster(Path(sys.argv[1]).resolve())
    try:
        cluster.up(SETTINGS)
        cluster.control("start")
        cluster.wait_for_events(300)
        cluster.control("prescale", "jet=2")
        cluster.wait_for_events(300)
        replace_trigger_disk(cluster)
        wait_for_blocks(cluster, 9)
        stop_run(cluster)
        cluster.call("transfer", cluster.directory / "tier-0", "--config", cluster.config_path,
                     "--run", 1, "--allow-lost-trigger-record")
    finally:
        cluster.close()
    subprocess.run(["tar", "--create", "--xz", "--file", sys.argv[2], "--directory", sys.argv[1],
                    "tier-0"], check=True)
