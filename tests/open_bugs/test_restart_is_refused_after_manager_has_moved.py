"""After a manager has moved to a new address, `talvik ctl restart all` is refused, and so no
upgrade can roll, until the service of every etcd host is restarted.

Trigger: move manager:2, reload the other hosts, then `talvik ctl restart etcd`. No fault.
Expected: the restart succeeds. Got: "the address of each manager would change
... undo that change".
Cause: src/node/running_settings.cpp records every role's addresses for an etcd node too, but that
node never handles a reload (run_etcd_supervisor gets no on_reload).
"""

from harness import create_host_network


def test_restart_etcd_after_manager_has_moved(cluster, has_fault):
    network = create_host_network()
    hosts = {2: ["trigger", "readout", "filter", "storage:0", "etcd"], 3: ["storage:1"],
             4: ["manager:0-1"], 5: ["manager:2"]}

    def start_hosts(*numbers):
        cluster.config_path = cluster.write_scenario({"host": [
            {"address": f"{network}.{number}", "nodes": nodes,
             "data_directory": cluster.data_directory / str(number)}
            for number, nodes in hosts.items()]})
        for number in numbers:
            cluster.call("up", cluster.config_path, "--host", f"{network}.{number}")
        cluster.wait_for_status(lambda status: status["ready"])

    start_hosts(2, 3, 4, 5)
    for number in (5, 4):
        cluster.call("down", "--data", cluster.data_directory / str(number))
    address = 6 if has_fault else 5
    hosts[address] = hosts.pop(5)
    start_hosts(4, address)
    for number in (2, 3):
        cluster.call("reload", cluster.config_path, "--data", cluster.data_directory / str(number))
    cluster.wait_for_status(lambda status: status["ready"] and not status["alarms"])
    cluster.control("restart", "etcd", "--timeout", "120s")
