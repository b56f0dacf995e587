"""`upgrade finalize` locks out a retiring storage node that still runs the old release.

Trigger: plain use. Every node but storage:2 is upgraded, and that node is retired instead, which
takes hours for a full disk (control: it is not retired). Then `upgrade finalize` is given.
Expected: `finalize` is refused and names storage:2, which runs and still holds copies. Got:
`builds` omits the node, and `finalize` succeeds. The node is refused from then on, so the events
that it has not handed over have one usable copy. `ctl restart storage:2` is refused too.
Cause: ProcessDirectory::list_processes (src/roles/manager/restarts/process_directory.cpp) and
parse_restart_target (src/service/control/command_json.cpp) omit every node of cluster.retired.
"""

import time

from host_group import STABLE_SETTINGS
from restart_support import NEXT_PROGRAM, install_program, replace_file
from run_support import take_run

SETTINGS = {**STABLE_SETTINGS, "cluster.storage_nodes": 3, "selection.accept_fraction": 1,
            "fragments.mean_size": "4KB"}


def test_refuse_finalize_while_retiring_node_runs_old_release(cluster, monkeypatch, has_fault):
    program = install_program(cluster, monkeypatch)
    settings = {**SETTINGS, "storage.repair_rate": "100KB/s"}
    cluster.up(settings)
    take_run(cluster, 1500)
    replace_file(NEXT_PROGRAM, program)
    cluster.control("restart", "filter", "storage:0-1", "etcd", "manager", "trigger", "readout",
                    "--timeout", "60s")
    if has_fault:
        cluster.write_scenario({**settings, "cluster.retired": ["storage:2"]})
        cluster.call("reload", cluster.scenario_path, "--data", cluster.data_directory,
                     "--timeout", "2s", check=False)
    result = cluster.call("upgrade", "finalize", "--config", cluster.config_path, check=False)
    assert not program.samefile(f"/proc/{cluster.find_node('storage:2')}/exe")
    time.sleep(5)
    print(cluster.call("status", "--config", cluster.config_path).stdout)
    print(cluster.control("restart", "storage:2", "--no-wait", check=False).stderr)
    assert result.returncode == 1, result.stdout
