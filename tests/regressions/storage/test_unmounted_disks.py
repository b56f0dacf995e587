"""A disk that is unmounted or covered under its running node makes no deletion lose data."""

import shutil

from harness import wait_until
from run_support import ONE_MANAGER, query_json, start_run, take_run, talvik
from transfer_support import PRUNE, call_transfer

OPEN_RUN = {**ONE_MANAGER, "trigger.duration": None, "storage.segment_max_age": "500ms"}
TRIGGER_FILE = "run-000001/block-000000.tvt"


def unmount_disk(cluster, name):
    """Leaves an empty mount point, and returns the path of the disk."""
    mount_point = cluster.data_directory / name
    disk = mount_point.rename(cluster.directory / name)
    mount_point.mkdir()
    return disk


def test_give_up_no_event_whose_holders_are_unmounted(cluster, tmp_path):
    cluster.up({**OPEN_RUN, "cluster.storage_nodes": 3})
    accepted_count = take_run(cluster, 1000)["accepted"]
    for name in ("storage-0", "storage-1"):
        unmount_disk(cluster, name)
    start_run(cluster, 1000)
    call_transfer(cluster, tmp_path / "tier-0", *PRUNE, "--run", 1, "--allow-lost-events")
    assert len(list(talvik.Run(tmp_path / "tier-0/run-000001", 1))) == accepted_count


def test_retire_no_run_without_the_trigger_file_of_an_unmounted_disk(cluster, tmp_path):
    cluster.up(OPEN_RUN)
    take_run(cluster, 700)
    take_run(cluster)
    expected = (cluster.data_directory / "trigger-0" / TRIGGER_FILE).read_bytes()
    wait_until(lambda: len(list(cluster.data_directory.glob(f"*/triggers/{TRIGGER_FILE}"))) == 2)
    unmount_disk(cluster, "storage-1")
    for name in ("trigger-0", "storage-0/triggers"):
        (cluster.data_directory / name / TRIGGER_FILE).unlink()
    result = call_transfer(cluster, tmp_path / "tier-0", *PRUNE, "--retire",
                           "--allow-lost-trigger-record")
    assert "run=1 is retired" in result.stdout
    path = tmp_path / "tier-0/run-000001/records/trigger-0" / TRIGGER_FILE
    assert path.read_bytes() == expected


def test_neither_serve_nor_delete_the_trigger_disk_of_another_cluster(cluster, tmp_path):
    mount_point = cluster.data_directory / "trigger-0"
    cluster.up({**OPEN_RUN, "trigger.rate": "1kHz"})
    take_run(cluster, 1000)
    cluster.down()
    other_disk = mount_point.rename(cluster.directory / "other")
    shutil.rmtree(cluster.data_directory)
    cluster.up({**OPEN_RUN, "trigger.rate": "200Hz"})
    take_run(cluster, 400)
    expected_time_s = query_json(cluster, "event", 1, 300)["trigger_time_s"]
    disk = unmount_disk(cluster, "trigger-0")
    other_disk.rename(mount_point)
    expected_files = {path: path.read_bytes() for path in mount_point.rglob("*.tvt")}
    assert query_json(cluster, "event", 1, 300)["trigger_time_s"] == expected_time_s
    take_run(cluster)
    call_transfer(cluster, tmp_path / "tier-0", *PRUNE, "--retire", "--run", 1)
    wait_until(lambda: not (disk / TRIGGER_FILE).exists())
    assert {path: path.read_bytes() for path in mount_point.rglob("*.tvt")} == expected_files
