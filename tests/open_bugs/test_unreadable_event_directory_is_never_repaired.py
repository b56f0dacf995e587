"""If a run's event directory cannot be listed, all its events keep one copy, without `single_copy`.

Trigger: one fault: one flipped bit in the ext4 directory `events/run-000001` of one of three nodes.
Expected: a repair or a relocation, as for the damaged inode in the control, or else the critical
alarm. Got: the node stays up and reports 0 missing batches for good; only the warning
`copies_unchecked` rises.
Cause: the listing's error fails the whole inventory (storage/disk/segment_io.cpp), which is only
repeated (repair/reconciler.cpp), and the probe does not read that directory.
"""

from run_support import NO_RESTARTS, ONE_MANAGER, query_cluster, sample_statuses, take_run
from selection_support import find_alarm
from damaged_disk import DiskImage

SETTINGS = {**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None, "cluster.storage_nodes": 3,
            "storage.timeout": "2s", "storage.scrub_interval": "1s",
            "storage.reserved_space": "4MB"}
OBSERVATION_TIME_S = 30


def test_restore_or_report_events_of_unreadable_directory(mounts, cluster, has_fault):
    cluster.up(SETTINGS)
    cluster.down()
    disk = DiskImage(cluster, "storage:0")
    cluster.up(SETTINGS)
    take_run(cluster, 1000)
    cluster.kill_nodes("storage:0")
    if has_fault:
        disk.damage_directory("events/run-000001")
    else:
        disk.damage_inode(min(disk.directory.glob("events/*/*.tve")).relative_to(disk.directory))
    cluster.start_node("storage:0")
    *_, status = sample_statuses(cluster, OBSERVATION_TIME_S)
    audit = query_cluster(cluster, "audit", check=False)
    assert audit.returncode == 0 or find_alarm(status, "single_copy"), (
        f"alarms={[alarm['code'] for alarm in status['alarms']]}: {audit.stdout[-400:]}")
