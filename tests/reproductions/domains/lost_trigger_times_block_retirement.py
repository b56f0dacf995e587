"""U7: trigger times that were lost earlier block the retirement of a node with a failed disk.

The trigger's disk is replaced during run 1, and every storage node copies the resulting record.
The disk of storage:2 then fails, and the node is retired. The control keeps the trigger's disk.
"""

import shutil
import signal
import time

from service_cluster import IS_CONTROL, Cluster, create_example_hosts, run_script
from service_cluster import signal_process, wait_until


def check_retirement(directory):
    cluster = Cluster(directory, create_example_hosts(), storage={"segment_max_age": "1s"})
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.start_run()
    time.sleep(2.5)
    (process_id,) = cluster.find_node("trigger", 0)
    signal_process(process_id, signal.SIGSTOP)
    if not IS_CONTROL:
        shutil.rmtree(cluster.get_directory(11) / "trigger-0")
    signal_process(process_id, signal.SIGKILL)
    time.sleep(4)
    cluster.stop_run()
    cluster.take_run(1)

    (cluster.get_directory(23) / "storage-2").chmod(0)
    wait_until(lambda: "storage_down" in cluster.list_alarms(), 30, "storage:2 is not down")
    wait_until(lambda: cluster.get_status().get("settled"), 30, "the repair did not finish")
    cluster.tables["cluster"]["retired"] = ["storage:2"]
    cluster.write_file()
    results = cluster.reload_hosts(check=False, timeout=30)
    errors = [result.text for result in results if result.returncode != 0]
    return not errors, f"expected exit status 0 from each reload; got errors={errors}"


run_script(check_retirement)
