"""After a long run, every further transfer takes the records from a healthy one, and repeats its
work.

Trigger: plain use: two transfers, and a run whose records take over `storage.segment_max_age` plus
15 s plus two blocks (8 s for each 50 million events).
Expected: one transfer does them, as in the short run of the control. Got: "taking over the
records". By reading, each also repeats the retirement, which reads every stream file of the run.
Cause: run_transfer.cpp applies the timeout of one block to the job for the whole run, and
collect_job omits that job from `longest_job_duration`.
"""

import pytest

from growth_support import (REMOTE_TRANSFER_SETTINGS, read_transfer_output,  # noqa: F401
                            start_remote_transfer)
from harness import wait_until
from run_support import start_run, wait_for_blocks
from selection_support import stop_run


@pytest.mark.measurement
def test_leave_the_records_to_a_healthy_transfer(cluster, start_remote_transfer,  # noqa: F811
                                                 tmp_path, has_fault):
    cluster.up(REMOTE_TRANSFER_SETTINGS)
    for _ in range(2):
        start_remote_transfer(tmp_path / "tier-0", "--jobs", 8)
    start_run(cluster)
    wait_for_blocks(cluster, 220 if has_fault else 10)
    stop_run(cluster)
    wait_until(lambda: "run=1 is complete" in read_transfer_output(tmp_path))
    assert not [line for line in read_transfer_output(tmp_path).splitlines()
                if "taking over" in line]
