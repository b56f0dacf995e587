"""While both storage disks are full, `runs`, `log`, `good-blocks` and `event` fail even for a run
that both nodes have archived completely, just when the operator must choose what to prune.

Trigger: one cause on two disks. Another writer fills them, and the ledger gets further entries.
Expected: the answers for the stopped run 1. Got: exit status 1, "no storage node with an up-to-date
ledger archive answers". `talvik outcomes --config` still works.
Cause: src/service/control/archive_query.cpp requires the manager's latest sequence for every query,
also for a final outcome and for a run that has ended long before.
"""

import time

from run_support import query_cluster, take_run


def test_answer_queries_on_full_disks(cluster, mounts, has_fault):
    cluster.up({"storage.reserved_space": "2MB", "storage.segment_size": "1MB",
                "storage.segment_max_age": "500ms"})
    cluster.down()
    directories = [cluster.data_directory / f"storage-{index}" for index in range(2)]
    for directory in directories:
        mounts.mount_tmpfs(directory, 64 << 20)
    cluster.call("up", cluster.scenario_path, "--data", cluster.data_directory)
    take_run(cluster)
    take_run(cluster)
    if has_fault:
        for directory in directories:
            mounts.fill_disk(directory)
    for index in range(8):
        cluster.control("drain", "0", "--comment", "x" * 1000)
        cluster.control("undrain", "0")
    time.sleep(2)

    assert query_cluster(cluster, "outcomes", "--run", 1).stdout.count("\n") > 100
    results = [query_cluster(cluster, *arguments, check=False) for arguments in (
        ["runs", "--run", 1], ["good-blocks", "--run", 1], ["event", 1, 5])]
    assert [result.stderr for result in results if result.returncode != 0] == []
