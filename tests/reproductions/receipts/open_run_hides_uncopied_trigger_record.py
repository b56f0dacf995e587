"""U9: no alarm shows that a new disk lacks the trigger record of the open run's closed blocks.

The trigger's machine and then both storage machines are replaced during one run. The first new
storage machine cannot reach the trigger's, but it reaches its peer. The control omits that fault.
"""

import shutil
import subprocess
import time

from service_cluster import (
    IS_CONTROL,
    SERVICE_UID,
    USER_PREFIX,
    Cluster,
    create_example_hosts,
    get_address,
    run_script,
    wait_until,
)

DOCUMENTED_DELAY = 15
TRIGGER_HOST = 14
# All hosts share one interface, so a group id identifies the packets of host 21.
PARTITIONED_GID = 4321


def drop_packets_to_trigger():
    text = (
        "table ip partition {\nchain output {\ntype filter hook output priority 0\n"
        f"meta skgid {PARTITIONED_GID} ip daddr {get_address(TRIGGER_HOST)} drop\n}}\n}}"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def replace_host(cluster, host, delay):
    """Returns True if the status permits the next replacement."""
    cluster.kill_host(host)
    time.sleep(0.5)
    shutil.rmtree(cluster.get_directory(host))
    USER_PREFIX[2] = f"--regid={PARTITIONED_GID if host == 21 else SERVICE_UID}"
    cluster.start_hosts(host)
    USER_PREFIX[2] = f"--regid={SERVICE_UID}"
    time.sleep(delay)
    return bool(wait_until(lambda: not cluster.list_alarms(), 20))


def list_blocks(directory):
    return {int(path.stem[-6:]) for path in directory.rglob("run-000001/*.tvt")}


def check_replacement(directory):
    hosts = create_example_hosts() | {11: ["manager:0", "etcd:0"], TRIGGER_HOST: ["trigger"]}
    del hosts[23]
    cluster = Cluster(directory, hosts, cluster={"storage_nodes": 2})
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.start_run()
    wait_until(lambda: len(list_blocks(cluster.get_directory(22))) >= 6, 30, "no block is copied")
    copied_blocks = list_blocks(cluster.get_directory(22))
    replace_host(cluster, TRIGGER_HOST, 3)
    if not IS_CONTROL:
        drop_packets_to_trigger()
    if not replace_host(cluster, 21, DOCUMENTED_DELAY):
        return True, f"alarms={cluster.list_alarms()} prevent the next replacement"
    print(f"no alarm; the new disk has block_count={len(list_blocks(cluster.get_directory(21)))}")
    replace_host(cluster, 22, 3)
    if not IS_CONTROL:
        subprocess.run(["nft", "delete", "table", "ip", "partition"], check=True)
    cluster.stop_run()
    lost_blocks = sorted(copied_blocks - list_blocks(directory))
    return not lost_blocks, f"expected every copied trigger file; got lost_blocks={lost_blocks}"


run_script(check_replacement)
