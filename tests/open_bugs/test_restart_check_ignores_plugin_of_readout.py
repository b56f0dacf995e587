"""The check of `ctl restart` passes for a readout whose plug-in cannot be loaded.

Trigger: plain use. The source plug-in's file was removed, or replaced by one that does not load, as
by a faulty installation (control: the file is intact).
Expected: `ctl restart readout:1` fails its check, and the healthy process keeps running. Got: the
readout executes the program, exits, uses up restart.budget and stays down. The events in its buffer
become incomplete, and the run takes no more triggers.
Cause: check_node (src/node/run_node.cpp) does not load the plug-in of a readout or trigger, as
check_node_plugins does before `talvik up`.
"""

import time

import pytest

from host_group import STABLE_SETTINGS
from restart_support import build_source_plugin, count_incomplete_events
from run_support import start_run


@pytest.mark.parametrize("defect", ["removed", "truncated"])
def test_refuse_restart_without_loadable_plugin(cluster, defect, has_fault):
    library_path = build_source_plugin(cluster.directory)
    cluster.up({**STABLE_SETTINGS, "fragments.plugin": library_path,
                "manager.source_timeout": "5s", "selection.extra_time": "20ms",
                "selection.extra_time_mode": "sleep", "selection.slots": 4})
    start_run(cluster)
    if has_fault:
        library_path.unlink()
        if defect == "truncated":
            library_path.write_bytes(b"")
    cluster.control("restart", "readout:1", "--no-wait")
    time.sleep(9)
    status = cluster.get_status()
    print(status["restart"], status["alarms"])
    is_running = cluster.find_node("readout:1") is not None
    assert (is_running, count_incomplete_events(cluster)) == (True, 0)
