"""U9: during a run, no alarm shows that a replaced storage node lacks earlier trigger records.

A retired storage machine is powered off, and the trigger's machine is replaced between runs. The
two storage machines are then replaced during a run, as docs/deployment.md describes. The control
replaces them between runs.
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


def replace_host(cluster, host, delay):
    cluster.stop_hosts(host)
    shutil.rmtree(cluster.get_directory(host))
    cluster.start_hosts(host)
    time.sleep(delay)
    wait_until(lambda: not cluster.list_alarms(), 60, "the alarms did not clear")


def check_replacement(directory):
    cluster = Cluster(directory, create_example_hosts(), storage={"timeout": "10s"})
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
    cluster.wait_until_ready()
    replace_host(cluster, 11, 2)
    cluster.wait_until_ready()

    if not IS_CONTROL:
        cluster.start_run()
    for host in (22, 23):
        replace_host(cluster, host, DOCUMENTED_DELAY)
        run_count = len(list(cluster.get_directory(host).glob("storage-*/triggers/run-*")))
        print(f"no alarm; host {host} has the trigger record of {run_count} runs")
    if not IS_CONTROL:
        cluster.query("ctl", "stop", check=True)
    lost_runs = [
        run for run in range(1, RUN_COUNT + 1) if not any(directory.rglob(f"run-{run:06}/*.tvt"))
    ]
    if lost_runs:
        print(*cluster.query("audit", "--run", lost_runs[-1]).text.splitlines()[-2:], sep="\n")
    return not lost_runs, f"expected the trigger record of every run; got lost_runs={lost_runs}"


run_script(check_replacement)
