"""A selection that takes many events in one process, on a running cluster."""

import pytest

from control_api import get_active_node
from run_support import NO_RESTARTS, start_run, talvik, wait_for_blocks, wait_for_failover
from selection_support import find_plugin, stop_run

GUILTY_EVENT = 250


def create_settings(**parameters):
    return {"selection.plugin": find_plugin("asynchronous_selection"), "selection.slots": 256,
            "selection.accept_fraction": None, "trigger.duration": None,
            "readout.buffer_time": "60s",
            "selection.parameters": {"batch_us": 30_000, "fault_event": GUILTY_EVENT, **parameters}}


def check_verdicts(cluster, has_failed):
    """`has_failed` tells from an event's number whether it must have a selection error."""
    for row in cluster.read_outcomes():
        event = int(row["event"])
        assert ("selection_error" in row["flags"]) == has_failed(event), row
        assert row["outcome"] == ("accepted" if has_failed(event) or event % 10 == 0
                                  else "rejected"), row
    for event in talvik.Run(cluster.data_directory, 1):
        if not event.selection_error:
            assert event.products["event"].view("<u8")[0] == event.number
            assert event.conditions_version == str(event.luminosity_block)


@pytest.mark.parametrize("parameters", [{"blocks": True}, {"threads": 32}],
                         ids=["device", "framework"])
def test_flag_only_the_guilty_event_while_nodes_fail(cluster, parameters):
    cluster.up({**create_settings(fault="crash", **parameters), **NO_RESTARTS})
    start_run(cluster)
    cluster.wait_for_status(lambda status: status["decided_below"] > GUILTY_EVENT)
    cluster.kill_nodes("filter:0")
    status = cluster.wait_for_events()
    cluster.kill_nodes(get_active_node(status))
    wait_for_failover(cluster, status)
    wait_for_blocks(cluster, 2)
    stop_run(cluster)
    cluster.audit()
    check_verdicts(cluster, lambda event: event == GUILTY_EVENT)
    cluster.call("replay", cluster.data_directory, "--run", 1)


def test_fail_only_the_block_whose_conditions_are_missing(cluster):
    cluster.run({**create_settings(fault="conditions"), "trigger.duration": "2s"})
    blocks = talvik.Run(cluster.data_directory, 1).load_luminosity_blocks()
    check_verdicts(cluster,
                   lambda event: blocks["first_event"][1] <= event < blocks["end_event"][1])
    batch_sizes = talvik.load_histograms(cluster.data_directory, 1)["batch_size"]
    assert batch_sizes.values()[1:].sum() > 0
