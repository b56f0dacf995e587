"""L5: one bit flips in the name of the key `mounts/0` on the only remaining etcd disk. The log is
whole without that key, so the cold start must drop it. In the control, the bit flips in the name of
the key `cluster`, for which the manual promises the same."""

import shutil
import subprocess

from service_cluster import (
    IS_CONTROL,
    Cluster,
    SetupError,
    create_directory,
    run_script,
    wait_until,
)


def check_cold_start(directory):
    hosts = {
        11 + index: [f"manager:{index}", f"etcd:{index}", f"storage:{index}"] for index in range(3)
    }
    cluster = Cluster(directory, hosts | {31: ["trigger", "readout:0-3", "filter:0-1"]})
    paths = [create_directory(path) for path in (directory / "disk", cluster.get_directory(11))]
    subprocess.run(["mount", "--bind", *paths], check=True)
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run()
    cluster.stop_hosts()
    for index in (1, 2):
        shutil.rmtree(cluster.get_directory(11 + index) / f"etcd-{index}")
    (database,) = cluster.get_directory(11).glob("etcd-0/member-*/member/snap/db")
    key = b"cluster" if IS_CONTROL else b"mounts/0"
    field_header = bytes([0x0A, len(key)])  # Field 1 of etcd's KeyValue message.
    contents = database.read_bytes()
    if field_header + key not in contents:
        raise SetupError(f"{database} lacks key={key}")
    # All but one of the occurrences are in free pages.
    damaged_key = bytes([key[0] ^ 1]) + key[1:]
    database.write_bytes(contents.replace(field_header + key, field_header + damaged_key))
    cluster.start_hosts()
    is_ready = bool(wait_until(lambda: cluster.get_status().get("ready"), 20))
    log_lines = (cluster.get_directory(11) / "logs/etcd-0.log").read_text().splitlines()
    print(*log_lines[-6:], sep="\n")
    return is_ready, f"expected is_ready=True after a flip in key={key}; got is_ready={is_ready}"


run_script(check_cold_start)
