"""The cluster starts without the trigger's disk, and a run begins. As the trigger's log advises,
the operator mounts the disk and restarts the node. No disk is lost, so the audit must pass. In the
control, the disk is mounted from the start, and the trigger restarts too."""

import csv
import io
import signal
import subprocess
import time

from launched_cluster import IS_CONTROL, Cluster, run_test, signal_node, wait_until


def check_record(directory):
    cluster = Cluster(directory)
    mount_point, disk = cluster.get_directory(0) / "trigger-0", directory / "disk"
    cluster.start_cluster()
    cluster.run_launcher("down", 0, check=True)
    mount_point.rename(disk)
    mount_point.mkdir()
    subprocess.run(["mount", "--bind", disk, mount_point], check=True)
    cluster.start_cluster()
    cluster.run_launcher("down", 0, check=True)
    if not IS_CONTROL:
        subprocess.run(["umount", mount_point], check=True)
    cluster.run_launcher("up", 0, check=True)
    cluster.call("ctl", "start")
    time.sleep(6)
    print("alarms:", [alarm["code"] for alarm in cluster.get_status()["alarms"]])
    if not IS_CONTROL:
        subprocess.run(["mount", "--bind", disk, mount_point], check=True)
    signal_node("trigger:0", signal.SIGTERM)
    time.sleep(3)
    if not cluster.get_status()["run"]:  # The first start was refused.
        cluster.call("ctl", "start", check=True)
    wait_until(lambda: cluster.get_status().get("triggered"), 20, "a trigger")
    cluster.call("ctl", "stop", check=True)
    cluster.wait_until_settled()
    audit = cluster.call("audit")
    print("\n".join(line for line in audit.text.splitlines() if line.startswith("error")))
    rows = list(csv.DictReader(io.StringIO(cluster.call("outcomes", "--run", 1).stdout)))
    lost_count = sum("trigger_record_lost" in row["flags"] for row in rows)
    return audit.returncode != 0, (
        f"expected audit status 0, got {audit.returncode}; "
        f"{lost_count} of {len(rows)} events have no trigger record"
    )


run_test(check_record)
