"""L10, O2: `restore-log DIRECTORY` does not ask for storage nodes whose directories are elsewhere.

One machine has two [[host]] tables, one for each disk. The storage node of the first disk hangs,
and then the machine fails and loses its etcd directories. In the control, both tables have the
same directory.
"""

import shutil
import signal
import time

from service_cluster import IS_CONTROL, Cluster, run_script, signal_process, wait_until

HOSTS = {
    11: ["manager", "etcd", "trigger", "readout", "filter", "storage:0"],
    12: ["storage:1-2"],
}


def check_restoration(directory):
    cluster = Cluster(directory, HOSTS)
    data_directory = cluster.get_directory(11)
    cluster.host_keys[12] = {"address": "192.0.2.11", "base_port": 22000}
    if IS_CONTROL:
        cluster.host_keys[12]["data_directory"] = str(data_directory)
    cluster.write_file()
    cluster.start_hosts(11)
    cluster.wait_until_ready()
    cluster.start_run()
    time.sleep(2)
    for process_id in cluster.find_node("storage", 0):
        signal_process(process_id, signal.SIGSTOP)
    time.sleep(2)
    archived_sequence = cluster.stop_run()["sequence"]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for process_id in cluster.list_processes():
            signal_process(process_id, signal_number)
    wait_until(lambda: not cluster.list_processes(), 10, "the processes did not end")

    etcd_directories = [data_directory / f"etcd-{index}" for index in range(3)]
    for etcd_directory in etcd_directories:
        shutil.rmtree(etcd_directory)
    result = cluster.run("restore-log", data_directory, "--to", *etcd_directories)
    print(f"archived_sequence={archived_sequence}; restore-log: {result.text}")
    if result.returncode != 0:
        return not IS_CONTROL, f"restore-log refused with exit_status={result.returncode}"
    print(cluster.start_hosts(11, check=False, timeout=20)[0].text)
    is_settled = bool(wait_until(lambda: cluster.get_status().get("settled"), 15))
    print(cluster.query("status", "--timeout", "2s").text)
    return is_settled, (
        "expected a refusal, or a log with every archived commit; got exit_status=0 and "
        f"is_settled={is_settled}"
    )


run_script(check_restoration)
