"""S14: a ledger file that is lost before its run has a summary makes every list of runs fail.

Run 2 loses one of its ledger files on every node while it is the last run. Runs 3 and 4 follow. The
control loses the same file after those runs.
"""

import time

from service_cluster import IS_CONTROL, Cluster, create_example_hosts, run_script, wait_until

LOST_FILE = "000000001.tvl"


def remove_ledger_file(cluster):
    cluster.stop_hosts(21, 22)
    for path in list(cluster.directory.rglob(LOST_FILE)):
        path.unlink()
    cluster.start_hosts(21, 22)
    wait_until(lambda: "ledger_loss" in cluster.list_alarms(), 30, "ledger_loss did not rise")


def check_lists(directory):
    hosts = create_example_hosts()
    del hosts[23]
    cluster = Cluster(directory, hosts, cluster={"storage_nodes": 2})
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run(1)
    cluster.start_run()
    wait_until(
        lambda: any(directory.glob("host-21/*/ledger/*/000000002.tvl")), 70, "no third ledger file"
    )
    cluster.stop_run()
    if not IS_CONTROL:
        remove_ledger_file(cluster)
    for _ in range(2):
        cluster.take_run(1)
    if IS_CONTROL:
        remove_ledger_file(cluster)
    time.sleep(3)
    empty_lists = []
    for command in ("runs", "log", "good-blocks"):
        result = cluster.query(command)
        print(f"{command}: exit_status={result.returncode} {result.stderr.strip()}")
        if not result.stdout:
            empty_lists.append(command)
    return not empty_lists, f"expected the three intact runs in each list; got {empty_lists=}"


run_script(check_lists)
