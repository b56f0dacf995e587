"""U6, U7: a storage node copies no trigger file from a node that a reload has added.

Two nodes are added, and take a run while the first two are cut off. The trigger's machine is
replaced. After the outage, the added nodes are retired, and take the trigger record with them.
The control restarts the first two nodes after the reload.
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

ORIGINAL_HOSTS = (21, 22)
ADDED_HOSTS = {23: ["storage:2"], 24: ["storage:3"]}


def partition_hosts(hosts):
    addresses = "{" + ", ".join(map(get_address, hosts)) + "}"
    text = (
        "table ip partition {\nchain input {\ntype filter hook input priority 0\n"
        f"ip saddr {addresses} drop\nip daddr {addresses} drop\n}}\n}}"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def check_retirement(directory):
    hosts = create_example_hosts()
    del hosts[23]
    cluster = Cluster(directory, hosts, cluster={"storage_nodes": 2, "retired": []})
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.hosts |= ADDED_HOSTS
    cluster.tables["cluster"]["storage_nodes"] = 4
    cluster.write_file()
    cluster.start_hosts(*ADDED_HOSTS)
    cluster.reload_hosts()
    if IS_CONTROL:
        cluster.stop_hosts(*ORIGINAL_HOSTS)
        cluster.start_hosts(*ORIGINAL_HOSTS)
    cluster.wait_until_ready()

    partition_hosts(ORIGINAL_HOSTS)
    time.sleep(4)
    cluster.start_run()
    time.sleep(0.5)
    cluster.query("ctl", "stop", check=True)
    wait_until(lambda: cluster.get_status().get("settled"), 60, "the run did not settle")
    cluster.stop_hosts(11)
    shutil.rmtree(cluster.get_directory(11))
    cluster.start_hosts(11)
    subprocess.run(["nft", "delete", "table", "ip", "partition"], check=True)
    time.sleep(5)
    cluster.wait_until_ready(50)
    cluster.query("audit", check=True)

    for host, nodes in ADDED_HOSTS.items():
        cluster.tables["cluster"]["retired"] += nodes
        cluster.write_file()
        cluster.reload_hosts(*(other for other in cluster.hosts if other != host))
        print(cluster.reload_hosts(host)[0].text.splitlines()[-1])
        cluster.wait_until_ready()
    audit = cluster.query("audit")
    errors = [line for line in audit.text.splitlines() if line.startswith("error")]
    file_count = sum(
        len(list(cluster.get_directory(host).rglob("*.tvt"))) for host in (11, *ORIGINAL_HOSTS)
    )
    return audit.returncode == 0, (
        f"expected a clean audit; got audit_status={audit.returncode}, "
        f"trigger_file_count={file_count} and errors={errors}"
    )


run_script(check_retirement)
