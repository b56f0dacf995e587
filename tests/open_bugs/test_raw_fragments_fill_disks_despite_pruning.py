"""The raw fragments of one source fill the storage disks, and triggers never resume.

Trigger: one fault: one front end misnumbers a fifth of its fragments.
Expected: `transfer --follow --prune` frees the disks, so the run goes on, as in the control. Got:
every block is pruned, yet the dead time is 100% until an operator stops the run.
Cause: each such fragment is saved raw (fragment_buffer.cpp), and raw batches are transferred and
pruned only after the run has stopped (run_transfer.cpp, ledger_file.cpp).
"""

import time

from harness import create_fault
from run_support import ONE_MANAGER, start_run
from transfer_support import PRUNE, count_pruned_blocks

DISK_SIZE_BYTES = 12_000_000
EVENT_COUNT = 6000
STALL_TIME_S = 20
SETTINGS = {**ONE_MANAGER, "trigger.duration": None, "trigger.rate": "300Hz",
            "fragments.mean_size": "10kB", "selection.accept_fraction": 0.05,
            "storage.reserved_space": "2MB", "storage.segment_max_age": "500ms",
            "manager.source_timeout": None}


def test_keep_taking_data_while_a_transfer_prunes(mounts, cluster, start_transfer, tmp_path,
                                                  has_fault):
    # The control has as many incomplete events, and no raw fragment.
    faults = [create_fault("misnumber_fragments" if has_fault else "drop_fragments", "readout:1",
                           at="0s", fraction=0.2)]
    cluster.up(SETTINGS, faults)
    cluster.down()
    for index in range(2):
        mounts.mount_tmpfs(cluster.data_directory / f"storage-{index}", DISK_SIZE_BYTES)
    cluster.up(SETTINGS, faults)
    start_transfer(tmp_path / "tier-0", *PRUNE)
    status = start_run(cluster)
    progress_time = time.monotonic()
    while status["triggered"] < EVENT_COUNT:
        time.sleep(0.5)
        previous_count, status = status["triggered"], cluster.wait_for_status(bool)
        if status["triggered"] > previous_count:
            progress_time = time.monotonic()
        assert time.monotonic() - progress_time < STALL_TIME_S, (
            f"no trigger for {STALL_TIME_S} s at triggered={status['triggered']}, with "
            f"{count_pruned_blocks(cluster)} of {status['luminosity_blocks']} blocks pruned: "
            f"{[(alarm['code'], alarm.get('advice')) for alarm in status['alarms']]}")
