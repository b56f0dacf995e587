"""The trigger's machine, whose data directory is a mount, fails during a run. Its replacement has
the same address and an empty data directory on the root disk. The run must continue, and stop.
In the control, the first machine has no mount either. `--program PATH` selects another build."""

import shutil
import subprocess
import sys
import time

from service_cluster import IS_CONTROL, PROGRAM, Cluster, create_directory, run_script, wait_until

TRIGGER_HOST = 31


def check_replacement(directory):
    hosts = {
        11 + index: [f"manager:{index}", f"etcd:{index}", f"storage:{index}"] for index in range(3)
    }
    hosts |= {TRIGGER_HOST: ["trigger"], 32: ["readout:0-3", "filter:0-1"]}
    program = sys.argv[sys.argv.index("--program") + 1] if "--program" in sys.argv else PROGRAM
    cluster = Cluster(directory, hosts, program)
    host_directory = create_directory(cluster.get_directory(TRIGGER_HOST))
    if not IS_CONTROL:
        disk = create_directory(directory / "disk")
        subprocess.run(["mount", "--bind", disk, host_directory], check=True)
    cluster.start_hosts()
    wait_until(lambda: cluster.get_status().get("ready"), 30, "a ready cluster")
    cluster.start_run()
    time.sleep(2)
    cluster.kill_host(TRIGGER_HOST)
    time.sleep(1)
    if not IS_CONTROL:
        subprocess.run(["umount", "--lazy", host_directory], check=True)
    shutil.rmtree(host_directory)
    create_directory(host_directory)
    trigger_count = cluster.get_status()["triggered"]
    cluster.start_hosts(TRIGGER_HOST)
    has_resumed = bool(
        wait_until(lambda: cluster.get_status().get("triggered", 0) > trigger_count + 500, 10)
    )
    stop = cluster.query("ctl", "stop")
    print(stop.text)
    print(cluster.query("status").text)
    return has_resumed and stop.returncode == 0, (
        f"expected has_resumed=True and stop status 0, got {has_resumed} and {stop.returncode}"
    )


run_script(check_replacement)
