"""R10: after the addition of etcd members, a follower ignores every storage node that is added.

The control adds only the storage nodes.
"""

import subprocess

from service_cluster import (
    IS_CONTROL,
    PROGRAM,
    USER_PREFIX,
    Cluster,
    create_directory,
    create_example_hosts,
    run_script,
    wait_until,
)


def check_follower(directory):
    cluster = Cluster(directory, create_example_hosts(), storage={"segment_max_age": "2s"})
    cluster.start_hosts()
    cluster.wait_until_ready()
    destination = create_directory(directory / "destination")
    log_path = directory / "transfer.log"
    with open(log_path, "w") as log:
        command = [PROGRAM, "transfer", destination, "--config", cluster.file, "--follow"]
        subprocess.Popen([*USER_PREFIX, *command], stdout=log, stderr=log)
    cluster.take_run()
    wait_until((destination / "run-000001/complete.json").exists, 30, "run 1 is not transferred")

    if not IS_CONTROL:
        cluster.stop_hosts()
        cluster.hosts |= {14: ["etcd:3"], 15: ["etcd:4"]}
        cluster.tables["cluster"]["etcd_members"] = 5
        cluster.write_file()
        cluster.start_hosts()
        cluster.wait_until_ready()
    cluster.hosts |= {24: ["storage:3"], 25: ["storage:4"]}
    cluster.tables["cluster"]["storage_nodes"] = 5
    cluster.write_file()
    cluster.start_hosts(24, 25)
    cluster.reload_hosts()
    cluster.wait_until_ready()
    cluster.take_run(4)
    cluster.query("audit", check=True)
    is_complete = bool(wait_until((destination / "run-000002/complete.json").exists, 35))
    errors = {line for line in log_path.read_text().splitlines() if line.startswith("talvik:")}
    print(*sorted(errors), sep="\n")
    return is_complete, f"expected run 2 at the destination; got is_complete={is_complete}"


run_script(check_follower)
