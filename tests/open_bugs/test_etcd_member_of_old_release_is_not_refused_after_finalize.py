"""After `upgrade finalize`, an etcd member of the old release joins without an alarm.

Trigger: a host has the previous package again, and its etcd member crashes (control: its filter).
Expected: `node_refused` names the node. Got: the old supervisor rejoins and votes, and may seed a
cold start from a log of a version that it does not know. Only the rows `build` of the status show
it. With the stand-in, no data is lost.
Cause: the etcd supervisors do not learn the cluster version, and run_disk_node
(src/node/run_node.cpp) never calls ClaimedDisk::raise_version for them.
"""

from host_group import STABLE_SETTINGS, becomes_true
from restart_support import CURRENT_PROGRAM, NEXT_PROGRAM, install_program, replace_file
from selection_support import find_alarm


def test_refuse_node_of_old_release(cluster, monkeypatch, has_fault):
    program = install_program(cluster, monkeypatch)
    cluster.up(STABLE_SETTINGS)
    replace_file(NEXT_PROGRAM, program)
    cluster.control("restart", "all", "--timeout", "60s")
    cluster.call("upgrade", "finalize", "--config", cluster.config_path)
    replace_file(CURRENT_PROGRAM, program)
    cluster.kill_nodes("etcd:1" if has_fault else "filter:1")

    def is_reported():
        status = cluster.wait_for_status(bool)
        # A member that exits at its start is not among the builds.
        return find_alarm(status, "node_refused") or (
            len(status["builds"]) == 1 and "stays down" in
            (cluster.data_directory / "logs/launcher.log").read_text())
    assert becomes_true(is_reported, 10), cluster.get_status()["builds"]
