"""If the newest ledger file is lost on every storage node, no further run can start.

Trigger: several faults, or one mistaken `rm` on a stopped cluster, remove the last ledger file
(control: the first one).
Expected: `ledger_loss` for the run of that file, and `start` succeeds. Got: `start` is refused for
good. The alarm advises to "format an empty data directory for every node", which would abandon all
intact runs. `restore-log` with `--give-up` of each etcd directory is the only way on.
Cause: a node skips a lost file only to a later file of a peer
(src/roles/storage/archive/ledger_archive.cpp), never to the trimmed log's first entry, so
src/roles/manager/run_control/start_conditions.cpp always refuses.
"""

from harness import wait_until
from host_group import STABLE_SETTINGS
from run_support import start_run, stop_run, take_run


def list_ledger_files(cluster, index):
    return sorted(cluster.data_directory.glob(f"storage-{index}/ledger/*/*.tvl"))


def test_start_run_after_loss_of_last_ledger_file(cluster, has_fault):
    cluster.up(STABLE_SETTINGS)
    start_run(cluster)
    wait_until(lambda: len(list_ledger_files(cluster, 0)) == 2)
    stop_run(cluster)
    take_run(cluster, 1500)  # It lasts until the log is trimmed.
    cluster.down()
    for index in range(2):
        list_ledger_files(cluster, index)[-1 if has_fault else 0].unlink()

    cluster.up(STABLE_SETTINGS)
    cluster.control("start")
    cluster.wait_for_events()
    stop_run(cluster)
    cluster.call("audit", "--run", 3, "--config", cluster.config_path)
