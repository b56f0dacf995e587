"""S12: `data_loss` lasts long after the operator has restored the files that it asks for.

storage:0 gets a new disk while storage:1 lacks its event files. They are then restored, with the
node running. The control restarts storage:1 after that. `storage.repair_rate` is low, so that a
small run takes about 60 s to repair.
"""

import shutil
import time

from service_cluster import IS_CONTROL, Cluster, create_example_hosts, run_script, wait_until

OBSERVATION_DELAY = 20


def check_alarms(directory):
    hosts = create_example_hosts()
    del hosts[23]
    cluster = Cluster(
        directory, hosts, cluster={"storage_nodes": 2}, storage={"repair_rate": "20kB/s"}
    )
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run(10)
    cluster.stop_hosts(21, 22)
    shutil.rmtree(cluster.get_directory(21))
    paths = list(cluster.get_directory(22).rglob("*.tve"))
    backups = [path.rename(directory / f"backup-{index}") for index, path in enumerate(paths)]
    cluster.start_hosts(21, 22)
    wait_until(lambda: "data_loss" in cluster.list_alarms(), 30, "data_loss did not rise")
    time.sleep(3)
    for backup, path in zip(backups, paths):
        backup.rename(path)
    if IS_CONTROL:
        cluster.stop_hosts(22)
        cluster.start_hosts(22)
    time.sleep(OBSERVATION_DELAY)
    print(cluster.query("status", check=True).text)
    alarms = cluster.list_alarms()
    dump = cluster.query("dump", "--run", 1, check=True)
    return "data_loss" not in alarms, (
        f"expected no data_loss {OBSERVATION_DELAY} s after the files were restored, because dump "
        f"reads all {len(dump.stdout.splitlines())} kept events; got alarms={alarms}"
    )


run_script(check_alarms)
