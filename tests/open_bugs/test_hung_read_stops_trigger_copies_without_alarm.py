"""While one read of an old copy hangs, a node copies no new trigger file, and no alarm says so.

Trigger: several faults: storage:2 is lost, which makes the others verify their copies, and the
access to one copy on storage:0 hangs (a file lease here), while the rest of its disk works.
Expected: the new files are copied, or the alarm rises. Got: it lacks 25 s of blocks, without an
alarm.
Cause: the thread that reads the copies (trigger_record_copier.cpp) also arms the only deadline, so
its last report of a complete copy stays valid.
"""

import fcntl
import signal

from harness import wait_until
from run_support import NO_RESTARTS, ONE_MANAGER, sample_statuses, start_run, wait_for_blocks
from selection_support import find_alarm

SETTINGS = {**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None, "cluster.storage_nodes": 3,
            "storage.timeout": "2s", "trigger.luminosity_block": "3s"}
OBSERVATION_TIME_S = 30


def list_copies(cluster, index):
    return sorted((cluster.data_directory / f"storage-{index}").rglob("*.tvt"))


def test_copy_or_report_new_trigger_files(cluster, has_fault):
    cluster.up(SETTINGS)
    start_run(cluster)
    wait_for_blocks(cluster, 2)
    previous_handler = signal.signal(signal.SIGIO, signal.SIG_IGN)
    with wait_until(lambda: list_copies(cluster, 0))[0].open("rb") as file:
        if has_fault:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)  # Blocks each open for 45 s.
        cluster.kill_nodes("storage:2")
        has_alarm = any(find_alarm(status, code)
                        for status in sample_statuses(cluster, OBSERVATION_TIME_S)
                        for code in ("trigger_record_uncopied", "disk_unwritable"))
        missing_count = len(list_copies(cluster, 1)) - len(list_copies(cluster, 0))
    signal.signal(signal.SIGIO, previous_handler)
    assert has_alarm or missing_count < 3, f"storage:0 lacks {missing_count} files without an alarm"
