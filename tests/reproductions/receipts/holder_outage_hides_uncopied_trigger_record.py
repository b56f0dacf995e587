"""U9: after an outage of its peer, no alarm shows that a new disk lacks the trigger record.

A retired storage machine is powered off, and the trigger's machine is replaced between runs. The
two storage machines are then replaced in turn, as docs/deployment.md describes. The second one is
down for a while, with its disk intact, during the first one's copy. The control omits that outage.
"""

import shutil
import subprocess
import time

from service_cluster import (
    IS_CONTROL,
    Cluster,
    create_example_hosts,
    get_address,
    run_script,
    wait_until,
)

RUN_COUNT = 8
DOCUMENTED_DELAY = 15
ALARM = "trigger_record_uncopied"
MAX_OUTAGE_DURATION = 50


def power_off_host(cluster, host):
    """Discards the disk, and routes the address to a link on which no machine answers ARP."""
    cluster.stop_hosts(host)
    shutil.rmtree(cluster.get_directory(host))
    commands = [
        "link add near type veth peer name far",
        "link set near up",
        "link set far up",
        f"address del {get_address(host)}/32 dev lo",
        f"route add {get_address(host)}/32 dev near",
    ]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def replace_host(cluster, host):
    cluster.stop_hosts(host)
    shutil.rmtree(cluster.get_directory(host))
    cluster.start_hosts(host)


def list_absent_runs(directory):
    runs = range(1, RUN_COUNT + 1)
    return [run for run in runs if not any(directory.rglob(f"run-{run:06}/*.tvt"))]


def check_replacement(directory):
    cluster = Cluster(directory, create_example_hosts())
    cluster.start_hosts()
    cluster.wait_until_ready()
    for _ in range(RUN_COUNT):
        cluster.start_run()
        time.sleep(0.1)
        cluster.query("ctl", "stop", check=True)
    cluster.wait_until_ready()
    cluster.tables["cluster"]["retired"] = ["storage:0"]
    cluster.write_file()
    cluster.reload_hosts()
    power_off_host(cluster, 21)
    replace_host(cluster, 11)
    cluster.wait_until_ready()

    replace_host(cluster, 22)
    time.sleep(2)
    if not IS_CONTROL:
        cluster.kill_host(23)
        time.sleep(8)
        wait_until(lambda: ALARM not in cluster.list_alarms(), MAX_OUTAGE_DURATION - 8)
        print(f"during the outage: alarms={cluster.list_alarms()}")
        cluster.start_hosts(23)
    time.sleep(DOCUMENTED_DELAY)
    cluster.wait_until_ready()
    absent_runs = list_absent_runs(cluster.get_directory(22))
    print(f"settled without an alarm; the new disk has absent_runs={absent_runs}")
    replace_host(cluster, 23)
    lost_runs = list_absent_runs(directory)
    if lost_runs:
        time.sleep(3)
        print(*cluster.query("audit", "--run", lost_runs[-1]).text.splitlines()[-2:], sep="\n")
    return not lost_runs, f"expected the trigger record of every run; got lost_runs={lost_runs}"


run_script(check_replacement)
