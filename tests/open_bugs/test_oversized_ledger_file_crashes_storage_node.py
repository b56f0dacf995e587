"""One ledger file with a damaged length ends its storage node, and again after every restart.

Trigger: one fault: the length of one archived ledger file becomes 1 TiB; its other bytes are
intact.
Expected: the node repairs the file, as it does for the 1 MiB of surplus zeros in the control. Got:
the node aborts with std::bad_alloc at its next scrub, and within a second of each start.
Cause: a ledger file of any size is read into memory (storage/disk/file_io.cpp), and a disk job
catches only std::system_error (runtime/thread_disk_queue.cpp).
"""

import os
import resource
import time

from harness import wait_until
from run_support import NO_RESTARTS, ONE_MANAGER, start_run
from selection_support import stop_run

SETTINGS = {**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None, "storage.scrub_interval": "1s",
            "manager.commit_interval": "1ms", "manager.flush_timeout": "2ms"}
ADDRESS_SPACE_BYTES = 64 << 30  # Protects a host that overcommits memory without a limit.
START_COUNT = 3


def limit_address_space():
    resource.setrlimit(resource.RLIMIT_AS, (ADDRESS_SPACE_BYTES, ADDRESS_SPACE_BYTES))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def test_repair_ledger_file_with_damaged_length(cluster, has_fault):
    cluster.up(SETTINGS)
    start_run(cluster)
    path = cluster.data_directory / "storage-0/ledger/000000/000000000.tvl"
    wait_until(path.with_name("000000001.tvl").exists)
    stop_run(cluster)
    size_bytes = path.stat().st_size
    cluster.kill_nodes("storage:0")
    os.truncate(path, 1 << 40 if has_fault else size_bytes + (1 << 20))
    for _ in range(START_COUNT):
        cluster.start_node("storage:0", preexec_fn=limit_address_space)
        time.sleep(1)
        wait_until(lambda: path.stat().st_size == size_bytes
                   or not cluster.find_node("storage:0"), timeout=20)
        if cluster.find_node("storage:0"):
            break
    is_repaired = path.stat().st_size == size_bytes
    path.unlink()
    assert is_repaired, (cluster.directory / "storage-0.log").read_text()[-300:]
