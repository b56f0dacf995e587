"""In the layout of packaging/cluster.toml, the host of manager:0, etcd:0 and the trigger gets a new
address, as docs/outcome-log.md describes. In the control, that of manager:2 and etcd:2 does."""

from service_cluster import IS_CONTROL, Cluster, create_example_hosts, run_script, wait_until

NEW_HOST = 14


def check_new_address(directory):
    cluster = Cluster(directory, create_example_hosts())
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run(1)
    lost_host = 13 if IS_CONTROL else 11
    remaining_hosts = {11, 12, 13} - {lost_host}
    cluster.kill_host(lost_host)
    cluster.stop_hosts(*remaining_hosts)
    cluster.hosts = {
        NEW_HOST if host == lost_host else host: nodes for host, nodes in cluster.hosts.items()
    }
    cluster.write_file()
    cluster.start_hosts(NEW_HOST, *remaining_hosts)
    results = cluster.reload_hosts(21, 22, 23, 31, 32, 41, check=False, timeout=20)
    print(results[0].text)
    statuses = [result.returncode for result in results]
    wait_until(lambda: cluster.get_status().get("ready"), 10)
    print(cluster.query("ctl", "start", timeout=15).text)

    def has_new_events():
        status = cluster.get_status()
        return status.get("run") == 2 and status.get("triggered", 0) > 100

    has_events = bool(wait_until(has_new_events, 8))
    print(cluster.query("status").text)
    return has_events and not any(statuses), (
        f"expected reload statuses 0 and has_events=True, got {statuses} and {has_events}"
    )


run_script(check_new_address)
