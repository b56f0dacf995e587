"""Schedules in which an operator forgets a mount, or leaves an edit in a cluster file."""

import time

from chaos import Injector, NodeCluster, get_role, run_chaos

DISK_ALARMS = {"disk_absent", "etcd_member_absent", "log_unavailable"}


def unmount_disk(node, state, restarts_node):
    """Leaves an empty mount point for a while. A rename stands for the unmount."""
    cluster = state.cluster
    fault = state.record_fault("kill" if restarts_node else "unmount", node)
    mount_point = cluster.data_directory / node.replace(":", "-")
    if restarts_node:
        cluster.stop_node(node)
    disk = mount_point.rename(state.directory / mount_point.name)  # sync_trace.c needs the name.
    mount_point.mkdir()
    if restarts_node:
        cluster.start_node(node)
        fault["has_alarm"] = state.client.wait_until(
            lambda status: DISK_ALARMS & {code for code, _ in status["alarms"]}, 20
        )
    time.sleep(state.random.uniform(0.2, 2))
    fault["mount_point_files"] = [path.name for path in mount_point.iterdir()]
    if fault["mount_point_files"]:
        mount_point.rename(state.directory / f"mount-point-{time.monotonic_ns()}")
    disk.rename(mount_point)
    fault["end_ns"] = time.monotonic_ns() + 1_000_000_000


def inject_unmount(injector):
    state = injector.state
    node = state.draw_node(state.random.choice(["trigger", "storage", "storage", "etcd"]))
    # A node that is still starting has not opened its directory.
    has_started = all(
        fault["end_ns"] + 1_000_000_000 < time.monotonic_ns()
        for fault in state.faults
        if node in fault["nodes"]
    )
    restarts_node = state.random.random() < 0.5 or not has_started
    injector.run_exclusive(node, unmount_disk, state, restarts_node)


def run_edited_menu(state):
    """Nodes restart with a cluster file that has another prescale. No command applies it, so each
    run must keep the first menu, and a `start` without `force` must be refused."""
    state.cluster_class = NodeCluster
    state.start_cluster()
    path, injector = state.cluster.config_path, Injector(state, (0.1, 0.5))
    edited_text = path.read_text().replace("prescale = 0", "prescale = 1")
    assert edited_text != path.read_text()
    path.write_text(edited_text)
    for roles in (["filter"], ["manager"], ["manager", "filter", "etcd"]):
        time.sleep(1.5)
        for node in (node for node in state.cluster.nodes if get_role(node) in roles):
            injector.run_exclusive(node, injector.restart_node, state.random.uniform(0, 0.5))
        state.join_threads()
        time.sleep(1.5)
        state.client.send_command("stop", timeout=20)
        state.wait_until_settled()
        if "manager" in roles and state.client.send_command("start", force=False) == 200:
            state.stalls.append("`start` succeeded although the manager has an unapplied edit")
        state.restart_run()
    state.finish_run()


OPERATOR_SCHEDULES = {
    "unmounts": lambda state: run_chaos(
        state, ["manager", "filter", "readout"], gaps=(1,), action=inject_unmount
    ),
    "edited_menu": run_edited_menu,
}
