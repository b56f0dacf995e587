"""The trigger's disk is unmounted for 8 s of a run, and mounted again intact. That may cost dead
time, but no trigger record, because no disk is lost. The control leaves the disk mounted."""

import csv
import io
import json
import subprocess
import time

from node_cluster import IS_CONTROL, run_test

OUTAGE_S = 8
RATE_HZ = 500


def test_unmount(cluster):
    mount_point, disk = cluster.data_directory / "trigger-0", cluster.directory / "disk"
    mount_point.mkdir()
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", disk], check=True)
    subprocess.run(["mount", "--bind", disk, mount_point], check=True)
    cluster.start_nodes(f'trigger.rate = {RATE_HZ}\ntrigger.luminosity_block = "1s"')
    cluster.send_command("start")
    time.sleep(3)
    if not IS_CONTROL:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
    alarm_codes, deadline = set(), time.monotonic() + OUTAGE_S
    while time.monotonic() < deadline:
        alarm_codes |= {alarm["code"] for alarm in cluster.get_status().get("alarms", [])}
        time.sleep(0.5)
    if not IS_CONTROL:
        subprocess.run(["mount", "--bind", disk, mount_point], check=True)
    time.sleep(3)
    status = cluster.stop_run()
    print(f"alarms during the outage: {sorted(alarm_codes)}")
    print(f"settled={status['settled']} alarms={[alarm['code'] for alarm in status['alarms']]}")
    print(json.loads(cluster.run_client("audit", "--json").stdout)["audit"]["errors"])
    rows = list(csv.DictReader(io.StringIO(cluster.run_client("outcomes", "--run", 1).stdout)))
    lost_count = sum("trigger_record_lost" in row["flags"] for row in rows)
    return lost_count > 0, (
        f"expected 0 events without a trigger record, got {lost_count} of {len(rows)}"
    )


run_test(test_unmount)
