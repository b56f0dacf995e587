"""Counts the calls of a failing selection over the whole farm."""

import collections
import signal

import pytest

from harness import BINARY, wait_until

PLUGIN = BINARY.parents[1] / "lib/talvik/tests/libscripted_selection.so"
THROW, ABORT, HANG = 1, 2, 6  # See tests/plugins/scripted_selection.h.
MAX_ATTEMPT_COUNT = 3


def create_settings(cluster, scripts):
    # The long hedge_timeout keeps a loaded machine from looking like a silent filter. It is also
    # the time after which a filter returns the events that wait behind a hang.
    return {"cluster.filters": 8, "trigger.rate": "200Hz", "manager.hedge_timeout": "3s",
            "manager.block_events": 20, "manager.flush_timeout": "1s", "selection.slots": 1,
            "selection.accept_fraction": None, "selection.plugin": PLUGIN,
            "selection.timeout": "5s",
            "selection.parameters": {"directory": cluster.directory, "scripts": scripts}}


def count_attempts(cluster):
    path = cluster.directory / "attempts"
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return collections.Counter(int(line.split()[0]) for line in lines)


def check_attempts(cluster, failing_events):
    flagged = [int(row["event"]) for row in cluster.read_outcomes()
               if "selection_error" in row["flags"]]
    assert flagged == failing_events
    assert max(count_attempts(cluster).values()) <= MAX_ATTEMPT_COUNT


def test_limit_attempts_on_block_behind_a_hang(cluster):
    # The filter returns the events that wait behind the hang, and another one reaches the crash.
    report = cluster.run(create_settings(cluster, [[101, HANG], [102, ABORT], [103, THROW]]))
    assert report["reassigned"] > 0
    check_attempts(cluster, [101, 102, 103])


@pytest.mark.parametrize("started_event", [101, 102])
def test_limit_attempts_across_failover(cluster, started_event):
    launcher = cluster.start_run(create_settings(cluster, [[101, HANG], [102, ABORT]]))
    wait_until(lambda: count_attempts(cluster)[started_event] or launcher.poll() is not None)
    status = cluster.wait_for_status(lambda status: True)
    cluster.signal_node(f"manager:{status['active_manager']}", signal.SIGKILL)
    cluster.finish_run(launcher, crash_count=1)
    check_attempts(cluster, [101, 102])
