"""S12: `data_loss` names intact events long after their holder has returned.

storage:1 restarts while a replaced storage:0 fetches its batches. The control omits that restart.
`storage.repair_rate` is low, so that a small run takes about 60 s to repair.
"""

import shutil
import time

from service_cluster import IS_CONTROL, Cluster, create_example_hosts, run_script, wait_until

OBSERVATION_DELAY = 15


def check_alarms(directory):
    hosts = create_example_hosts()
    del hosts[23]
    cluster = Cluster(
        directory, hosts, cluster={"storage_nodes": 2}, storage={"repair_rate": "20kB/s"}
    )
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run(10)
    cluster.stop_hosts(21)
    shutil.rmtree(cluster.get_directory(21))
    cluster.start_hosts(21)
    if not IS_CONTROL:
        cluster.kill_host(22)
        time.sleep(8)
        cluster.start_hosts(22)
    wait_until(
        lambda: "storage   2 of 2 ok" in cluster.query("status").text, 20, "a node did not return"
    )
    time.sleep(OBSERVATION_DELAY)
    print(cluster.query("status", check=True).text)
    alarms = cluster.list_alarms()
    dump = cluster.query("dump", "--run", 1, check=True)
    return "data_loss" not in alarms, (
        f"expected no data_loss {OBSERVATION_DELAY} s after all nodes were up, because dump reads "
        f"all {len(dump.stdout.splitlines())} kept events; got alarms={alarms}"
    )


run_script(check_alarms)
