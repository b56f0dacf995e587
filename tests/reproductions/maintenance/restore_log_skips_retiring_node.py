"""L10, O2: `restore-log` does not wait for a retired node that was still archiving the ledger.

storage:0 is being retired, and has the longest archive when all hosts fail and the etcd disks are
lost. Its host starts after the restoration. The control starts it before.
"""

import json
import shutil
import signal
import time

from service_cluster import (
    IS_CONTROL,
    Cluster,
    SetupError,
    create_example_hosts,
    run_script,
    signal_process,
    wait_until,
)

CONTROL_HOSTS = (11, 12, 13)


def query_outcomes(cluster, events):
    results = {event: cluster.query("event", 1, event, "--json") for event in events}
    return {
        event: json.loads(result.stdout or "{}").get("outcome") for event, result in results.items()
    }


def interrupt_run(cluster):
    """Returns outcomes that `talvik event` gave after storage:1 and storage:2 had stopped."""
    for process_id in cluster.find_node("storage", 1) + cluster.find_node("storage", 2):
        signal_process(process_id, signal.SIGSTOP)
    first_event = cluster.get_status()["triggered"]
    time.sleep(0.5)
    outcomes = query_outcomes(cluster, range(first_event - 50, first_event + 50, 10))
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for process_id in cluster.list_processes():
            signal_process(process_id, signal_number)
    wait_until(lambda: not cluster.list_processes(), 10, "the processes did not end")
    return {event: outcome for event, outcome in outcomes.items() if outcome == "rejected"}


def check_restoration(directory):
    cluster = Cluster(
        directory,
        create_example_hosts(),
        selection={"accept_fraction": 0.01},
        storage={"repair_rate": "2kB/s"},
    )
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.start_run()
    time.sleep(5)
    cluster.tables["cluster"]["retired"] = ["storage:0"]
    cluster.write_file()
    cluster.reload_hosts(check=False, timeout=2)
    expected = interrupt_run(cluster)
    if not expected:
        raise SetupError("no queried event had a final outcome")

    storage_hosts = (21, 22, 23) if IS_CONTROL else (22, 23)
    cluster.start_hosts(*storage_hosts)
    for index, host in enumerate(CONTROL_HOSTS):
        etcd_directory = cluster.get_directory(host) / f"etcd-{index}"
        shutil.rmtree(etcd_directory)
        if cluster.query("restore-log", "--to", etcd_directory).returncode != 0:
            storage_hosts = (21, 22, 23)
            cluster.start_hosts(21)
            time.sleep(1)
            cluster.query("restore-log", "--to", etcd_directory, check=True)
    cluster.stop_hosts(*storage_hosts)
    cluster.start_hosts(*CONTROL_HOSTS, *storage_hosts, 31, 32, 41)
    wait_until(lambda: cluster.get_status().get("state") == "stopped", 40, "run 1 did not stop")
    actual = query_outcomes(cluster, expected)
    changed = {event: outcome for event, outcome in actual.items() if outcome != expected[event]}

    if 21 not in storage_hosts:
        cluster.start_hosts(21)
    time.sleep(5)
    start = cluster.query("ctl", "start")
    print(f"ctl start after the return of storage:0: {start.text}")
    print(f"outcomes: {cluster.query('outcomes', '--run', 1).stderr}")
    return not changed and start.returncode == 0, (
        f"expected {len(expected)} rejected events to stay rejected, and start_status=0; got "
        f"changed={changed} and start_status={start.returncode}"
    )


run_script(check_restoration)
