"""Schedules and checks of planned restarts, upgrades and long outages. Neither a planned restart
nor an outage excuses a missing fragment in check_losses."""

import random
import time

from chaos import Injector, NodeCluster, get_role
from cluster import BINARY
from history_checks import MILLISECOND, SECOND, find_faults, get_dead_time

OUTAGE_ROLES = (("filter",), ("storage",), ("manager", "etcd"))
MAX_OUTAGE_DEAD_TIME = 250 * MILLISECOND  # The manual says none; the rest is for a loaded host.


def restart_nodes(state, target):
    """Returns whether the restart has succeeded."""
    nodes = [n for n in state.cluster.find_node_pids() if target in ("all", n, get_role(n))]
    faults = [state.record_fault("planned_restart", node) for node in nodes]
    result = {"target": target, "start_ns": time.monotonic_ns(), "state": None}
    if (code := state.client.send_command("restart", 20, target=target)) == 200:
        command = next(c for c in reversed(state.client.commands) if c["command"] == "restart")

        def has_ended(status):
            restart = result["state"] = status["restart"]
            return restart and restart["id"] == command["answer"]["event"] and (
                restart["error"] or not restart["remaining_nodes"]
            )

        if not state.client.wait_until(has_ended, 150):
            state.stalls.append(f"restart has not ended after 150 s: {result}")
    result.update(code=code, end_ns=time.monotonic_ns())
    for fault in faults:
        fault["end_ns"] = result["end_ns"]
    state.tool_results.setdefault("restarts", []).append(result)
    return code == 200 and not (result["state"] or {"error": True})["error"]


def enable_restarts(state):
    """Restarts random nodes with the command `restart`. The feature "upgrade" instead goes to
    build/next_release, back, and forward again, and finalizes."""
    generator = random.Random(state.seed)
    targets = ["readout", "readout:0", "readout:1", "trigger", "manager", "filter:0", "storage:0"]

    def restart_random_nodes():
        while not state.finish_event.wait(generator.uniform(0.2, 1)):
            restart_nodes(state, generator.choice(targets))

    def upgrade():
        link = BINARY.parents[1]  # check_promises.py has created it.
        current = link.readlink()
        for build in (current / "next_release", current, current / "next_release"):
            link.with_suffix(".new").symlink_to(build)
            link.with_suffix(".new").replace(link)
            if not any(restart_nodes(state, "all") for _ in range(8)):
                state.stalls.append(f"8 restarts with {build} have failed")
        for _ in range(20):
            if state.client.send_command("finalize") == 200:
                break
            time.sleep(1)
        else:
            state.stalls.append(f"finalize was refused: {state.client.commands[-1]}")
        restart_nodes(state, "manager")

    state.background_tasks.append(upgrade if "upgrade" in state.features else restart_random_nodes)


def run_outages(state):
    """All filters, storage nodes or control nodes fail for three times `readout.buffer_time`. In
    half of the outages, a readout's process is killed too."""
    state.cluster_class = NodeCluster
    state.node_counts["readout"] = state.settings["cluster.readouts"] = 6
    state.settings["readout.buffer_time"] = "2s"
    state.parameters.update(sleep_us=0, error_modulus=0)
    state.start_cluster()
    injector = Injector(state, ())
    injector.recovery_fault_fraction = injector.lost_buffer_fraction = 0
    for index, roles in enumerate(state.random.sample(OUTAGE_ROLES * 2, 4)):
        state.client.wait_until(lambda status: status["in_flight"] < 300 and status["ready"], 20)
        time.sleep(3)
        outage = {"roles": roles, "start_ns": time.monotonic_ns()}
        function = state.random.choice([injector.restart_node, injector.pause_node])
        for node in (node for node in state.cluster.nodes if get_role(node) in roles):
            injector.run_exclusive(node, function, 6)
        if index % 2:
            time.sleep(state.random.uniform(3, 5))
            injector.run_exclusive("readout:0", injector.restart_node, 0.1)
        state.join_threads()
        outage["end_ns"] = time.monotonic_ns()
        state.tool_results.setdefault("outages", []).append(outage)
    state.finish_run()


def run_idle(state):
    """No fault, so that the features show only their own effects."""
    state.node_counts["readout"] = state.settings["cluster.readouts"] = 6
    state.parameters["fault_modulus"] = 0
    state.settings["readout.buffer_time"] = "2s"
    state.start_cluster()
    time.sleep(15)
    state.finish_run()


def check_restarts(checker):
    """Without a fault, each restart succeeds."""
    for result in checker.record.tool_results.get("restarts", []):
        has_succeeded = result["code"] == 200 and not result["state"]["error"]
        checker.counts["planned_restarts"] += has_succeeded
        if not has_succeeded and not any(
            fault["action"] not in ("planned_restart", "desynchronize")
            and fault["start_ns"] < result["end_ns"]
            and result["start_ns"] < fault["end_ns"] + 10 * SECOND
            for fault in checker.record.faults
        ):
            checker.add_violation("N4 restart", f"{result}")


def check_versions(checker):
    """Only `finalize` raises the version of the stored data, and no node of an older release is
    connected afterwards."""
    expected = checker.record.entries[0].version
    for entry in checker.record.entries:
        if entry.version != expected:
            checker.add_violation("N5 version", f"entry {entry.sequence} has {entry.version}")
        for item in (item for item in entry.records if item.kind == "version_change"):
            checker.counts["finalized_upgrades"] += 1
            expected = item.version
            if not any(r.kind == "action" and r.command == "finalize" for r in entry.records):
                checker.add_violation("N5 version", f"entry {entry.sequence} has no command")
    for status in checker.record.statuses:
        if any(build["newest_version"] < status["cluster_version"] for build in status["builds"]):
            checker.add_violation("N5 old_node", f"{status}")


def check_outages(checker):
    """An outage costs no dead time unless a readout fails in it."""
    for outage in checker.record.tool_results.get("outages", []):
        start_ns, end_ns = outage["start_ns"], outage["end_ns"] + SECOND
        if find_faults(checker, start_ns, end_ns, ["readout"]):
            continue
        checker.counts["outages"] += 1
        blocks = [
            block
            for run, origin in checker.origins.items()
            for block in checker.blocks[run]
            if origin + block.start < end_ns and start_ns < origin + block.end
        ]
        if not blocks or sum(map(get_dead_time, blocks)) > MAX_OUTAGE_DEAD_TIME:
            message = f"{outage}: {[(block.index, block.dead_times) for block in blocks]}"
            checker.add_violation("N6 outage_dead_time", message)


RESTART_SCHEDULES = {"outages": run_outages, "idle": run_idle}
