"""storage:0 restarts before its disk is mounted, and stores a run in the empty mount point. The
disk is then mounted over it. A settled status without alarms requires two copies (C10).

With --control, the disk is mounted before the node starts.
"""

import time

from storage_cluster import (IS_CONTROL, Cluster, list_alarms, read_stored_batches, run_command,
                             run_script)


def is_healthy(status):
    return status["settled"] and not list_alarms(status)


def check_product(directory):
    cluster = Cluster(directory, storage_count=2)
    disk, mount_point = directory / "disk", cluster.get_storage_directory(0)
    disk.mkdir()
    mount_point.mkdir()
    run_command("mount", "--bind", disk, mount_point)
    cluster.start_nodes()
    cluster.take_run(1)
    cluster.kill_node("storage:0")
    if not IS_CONTROL:
        run_command("umount", mount_point)
        # The node refuses the empty mount point while this file exists (docs/storage.md).
        (cluster.data_directory / "mounts/storage-0").unlink()
    cluster.start_node("storage:0")
    time.sleep(3)
    cluster.wait_for_status(is_healthy, "healthy")
    cluster.take_run(2)
    kept_events = cluster.read_kept_events(2)
    if not IS_CONTROL:
        run_command("mount", "--bind", disk, mount_point)
    time.sleep(10)
    if not cluster.poll_status(is_healthy, 20):
        return True, f"expected an alarm or a repair; got {cluster.describe_status()}"

    def list_copy_counts():
        stored = [read_stored_batches(cluster.get_storage_directory(index)) for index in range(2)]
        return [sum((2, event) in batches for batches in stored) for event in kept_events]

    single_count = list_copy_counts().count(1)
    print(cluster.describe_status(), cluster.run_audit())
    return single_count == 0, (
        f"expected two copies of {len(kept_events)} events in a settled status without alarms; got "
        f"{single_count} with one copy in the data directories")


run_script(check_product)
