"""`ctl restart` makes buffered events incomplete if the source's `create` is slow.

Trigger: plain use. The source plug-in needs 7 s to open its device, which exceeds the default
manager.source_timeout of 5 s (control: 2 s), and the farm is behind, so that the buffer holds
events that no filter has fetched. The manual sets no limit for `create`.
Expected: the restart costs dead time, but the events wait for the buffer, which has all fragments.
Got: the manager declares the source down in the restart that it has ordered itself, and stores the
waiting events as incomplete. The command then prints "the nodes have restarted and are healthy".
Cause: the readout's step neither waits until the held events are decided (can_drain is false for a
readout), nor exempts the restarting process from the timeout of SourceMonitor.
"""

from host_group import STABLE_SETTINGS
from restart_support import build_source_plugin, count_incomplete_events
from run_support import start_run


def test_keep_buffered_events_in_slow_planned_restart(cluster, has_fault):
    library_path = build_source_plugin(cluster.directory, f"sleep({7 if has_fault else 2});")
    cluster.up({**STABLE_SETTINGS, "fragments.plugin": library_path,
                "manager.source_timeout": None, "selection.extra_time": "20ms",
                "selection.extra_time_mode": "sleep", "selection.slots": 4})
    start_run(cluster, 1000)
    print(cluster.control("restart", "readout:1", "--timeout", "60s", check=False))
    cluster.wait_for_events()
    assert count_incomplete_events(cluster) == 0
