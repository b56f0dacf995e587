"""A9: after a `configure`, `replay --set` ignores a value that equals the cluster file's.

The run has accept_fraction=0.5 from `configure`, and the replay sets 0.1. The cluster file has 0.1
too, and 0.3 in the control.
"""

from service_cluster import IS_CONTROL, Cluster, run_script

HOSTS = {11: ["manager", "etcd", "trigger", "readout", "filter", "storage"]}


def check_replay(directory):
    cluster = Cluster(directory, HOSTS, selection={"accept_fraction": 0.3 if IS_CONTROL else 0.1})
    cluster.start_hosts()
    cluster.wait_until_ready()
    menu_path = directory / "menu.toml"
    menu_path.write_text("[selection]\naccept_fraction = 0.5\n")
    cluster.query("ctl", "configure", menu_path, check=True)
    cluster.take_run(1)
    cluster.stop_hosts()
    result = cluster.run(
        "replay", cluster.get_directory(11), "--run", 1, "--set", "selection.accept_fraction=0.1"
    )
    return result.returncode != 0, (
        f"expected different verdicts; got exit_status={result.returncode}: {result.stderr.strip()}"
    )


run_script(check_replay)
