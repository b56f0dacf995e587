"""A readout's memory must not grow during a run without faults. The control pauses the run."""

import re
import statistics
import time
from pathlib import Path

from node_cluster import IS_CONTROL, run_test

INTERVAL_S = 8
INTERVAL_COUNT = 9
MAX_GROWTH_KIB_PER_S = 1.2


def read_anonymous_kib(process):
    text = Path(f"/proc/{process.pid}/smaps_rollup").read_text()
    return int(re.search(r"^Anonymous:\s+(\d+)", text, re.MULTILINE)[1])


def test_memory(cluster):
    cluster.start_nodes('trigger.rate = 2000\nfragments.mean_size = "300B"', readouts=2)
    cluster.send_command("start")
    time.sleep(20)
    if IS_CONTROL:
        cluster.send_command("pause")
    sizes_kib = [read_anonymous_kib(cluster.processes["readout:0"])]
    for _ in range(INTERVAL_COUNT):
        time.sleep(INTERVAL_S)
        sizes_kib.append(read_anonymous_kib(cluster.processes["readout:0"]))
    print(f"anonymous memory of readout:0 in KiB, every {INTERVAL_S} s: {sizes_kib}")
    # The median ignores the single steps that a stall causes.
    step_kib = statistics.median(after - before for before, after in zip(sizes_kib, sizes_kib[1:]))
    growth_kib_per_s = step_kib / INTERVAL_S
    return growth_kib_per_s > MAX_GROWTH_KIB_PER_S, (
        f"expected no steady growth, got {growth_kib_per_s:.1f} KiB/s, "
        f"which is {growth_kib_per_s * 86400 / 1024:.0f} MiB a day"
    )


run_test(test_memory)
