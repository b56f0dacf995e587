"""The `records/` of a series of short runs grow with the square of their number, to 3 MB for each 6
kB run.

Trigger: plain use: many short runs, as in a calibration scan.
Expected: 4 times the runs take 4 times the space, as 4 times the events do in the control. Got: 19
times; 1,120 runs took 3.2 GB.
Cause: copy_ledger (run_copy.cpp) writes whole ledger files twice for each run, with the entries of
the 60 runs that share a file, and each of those has a RunCheckpoint with up to 2,048 request ids
(retention_commands.cpp).
"""

import pytest

from run_support import ONE_MANAGER
from transfer_support import call_transfer

RUN_COUNT = 12
MAX_SIZE_RATIO = 8
SETTINGS = {**ONE_MANAGER, "cluster.readouts": 1, "cluster.filters": 1, "trigger.duration": None,
            "trigger.lookahead": "10ms", "fragments.mean_size": "64B"}


@pytest.mark.measurement
def test_take_space_in_proportion_to_the_data(create_cluster, tmp_path, has_fault):
    def measure_records(run_count, duration_ms):
        cluster = create_cluster()
        cluster.up(SETTINGS)
        for run in range(1, run_count + 1):
            cluster.wait_for_status(lambda status: status["ready"])
            cluster.control("start", "--duration", f"{duration_ms}ms")
            cluster.wait_for_status(
                lambda status: (status["run"], status["state"]) == (run, "stopped"))
        destination = cluster.directory / "tier-0"
        call_transfer(cluster, destination)
        cluster.down()
        return sum(path.stat().st_size for path in destination.glob("run-*/records/**/*")
                   if path.is_file())

    small_bytes = measure_records(RUN_COUNT, 50)
    large_bytes = measure_records(4 * RUN_COUNT, 50) if has_fault else measure_records(RUN_COUNT,
                                                                                       200)
    print(f"{small_bytes=} {large_bytes=}")
    assert large_bytes < MAX_SIZE_RATIO * small_bytes, f"{small_bytes=} {large_bytes=}"
