"""L6, L10: after the loss of two etcd machines, the third one's manager writes to a lagging log.

The third machine is paused while `ctl mask` commits. The other two are then lost and replaced.
The control restarts the third machine's service before the replacements start.
With `--run`, that machine also misses a whole run.
"""

import shutil
import signal
import subprocess
import sys
import time

from service_cluster import (
    IS_CONTROL,
    Cluster,
    create_example_hosts,
    list_processes,
    run_script,
    signal_process,
    wait_until,
)

CONTROL_HOSTS = (11, 12, 13)
STORAGE_HOSTS = (21, 22, 23)


def drop_connections(process_id):
    """Drops what the peers send on the open connections. A stopped process would read it later."""
    rules = ""
    for row in subprocess.check_output(["ss", "-Htnp"], text=True).splitlines():
        if f"pid={process_id}," in row:
            local_port, peer_port = (column.split(":")[-1] for column in row.split()[3:5])
            rules += f"tcp sport {peer_port} tcp dport {local_port} drop\n"
    text = f"table ip faults {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def signal_host(cluster, host, signal_number):
    for process_id in list_processes(f"{cluster.get_directory(host)}/"):
        signal_process(process_id, signal_number)


def destroy_hosts(cluster, hosts):
    for host in hosts:
        cluster.kill_host(host)
    time.sleep(0.5)
    for host in hosts:
        shutil.rmtree(cluster.get_directory(host))


def restore_log(cluster):
    """Returns the exit status of the command on each etcd host."""
    cluster.stop_hosts()
    cluster.start_hosts(*STORAGE_HOSTS)
    results = [
        cluster.query("restore-log", "--to", cluster.get_directory(host) / f"etcd-{index}")
        for index, host in enumerate(CONTROL_HOSTS)
    ]
    print(f"restore-log: {results[0].text}")
    cluster.stop_hosts(*STORAGE_HOSTS)
    cluster.start_hosts()
    return [result.returncode for result in results]


def check_replacement(directory):
    cluster = Cluster(directory, create_example_hosts())
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run()
    surviving_host = 12 if "manager:2, epoch" in cluster.query("status").text else 13
    lost_hosts = [host for host in CONTROL_HOSTS if host != surviving_host]
    signal_host(cluster, surviving_host, signal.SIGSTOP)
    drop_connections(*list_processes(f"--data-dir={cluster.get_directory(surviving_host)}/"))
    print(cluster.query("ctl", "mask", 1, check=True).text)
    if "--run" in sys.argv:
        cluster.take_run()
    time.sleep(0.3)
    destroy_hosts(cluster, lost_hosts)
    signal_host(cluster, surviving_host, signal.SIGCONT)
    time.sleep(5)
    if IS_CONTROL:
        cluster.stop_hosts(surviving_host)
        cluster.start_hosts(surviving_host)

    index = CONTROL_HOSTS.index(surviving_host)
    log_path = cluster.get_directory(surviving_host) / f"logs/manager-{index}.log"
    log_size = len(log_path.read_text())
    cluster.start_hosts(*lost_hosts)
    command = cluster.query("ctl", "drain", 0, "--timeout", "12s")
    print(f"ctl drain on the lagging log: {command.text}")
    time.sleep(3)
    has_written = "info: active in epoch" in log_path.read_text()[log_size:]
    exit_statuses = restore_log(cluster)
    is_ready = bool(wait_until(lambda: cluster.get_status().get("ready"), 20))
    print(cluster.query("status", "--timeout", "2s").text)
    return not has_written and exit_statuses == [0, 0, 0] and is_ready, (
        "expected has_written=False, restore_statuses=[0, 0, 0] and is_ready=True; got "
        f"has_written={has_written}, restore_statuses={exit_statuses} and is_ready={is_ready}"
    )


run_script(check_replacement)
