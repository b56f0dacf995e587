"""Source groups, silent sources, and the readout buffer behind a slow event."""

import re

from harness import BINARY, count_decided, create_fault

ECHO_SOURCE = BINARY.parents[1] / "lib/talvik/tests/libecho_source.so"


def find_alarm(status, code):
    return next((alarm for alarm in status["alarms"] if alarm["code"] == code), None)


def test_declare_source_down_and_mask_it_when_it_stops_producing(cluster):
    launcher = cluster.start_run(
        {"trigger.duration": "1h", "manager.source_timeout": "3s", "manager.auto_mask_after": "1s"},
        [create_fault("drop_fragments", "readout:2")])
    masked = cluster.wait_for_status(lambda status: find_alarm(status, "readout_masked"))
    assert "readout:2" in find_alarm(masked, "readout_masked")["message"]
    cluster.wait_for_status(lambda status: status["rejected"] > masked["rejected"] + 100)
    launcher.terminate()
    assert "2" in cluster.finish_run(launcher)["missing_sources"]


def test_include_silent_source_again_when_it_delivers(cluster):
    launcher = cluster.start_run({"trigger.duration": "1h", "manager.source_timeout": "2s"},
                                 [create_fault("drop_fragments", "readout:2", length="6s")])
    down = cluster.wait_for_status(lambda status: find_alarm(status, "readout_down"))
    cluster.wait_for_status(lambda status: not find_alarm(status, "readout_down")
                            and status["rejected"] > down["rejected"] + 100)
    launcher.terminate()
    cluster.finish_run(launcher)


def test_take_data_beyond_the_buffer_time_while_one_event_is_undecided(cluster):
    cluster.up({"readout.buffer_time": "1s", "selection.slots": 2, "selection.timeout": "1h",
                "selection.hang_events": [10]})
    cluster.control("start")
    # The buffers hold 500 events.
    status = cluster.wait_for_status(lambda status: count_decided(status) > 1500)
    assert status["decided_below"] <= 10 and status["incomplete"] == 0


def test_run_a_plugin_per_group_and_mask_the_group_by_name(cluster):
    groups = [
        {"name": "ecal", "sources": "0-1", "plugin": ECHO_SOURCE, "parameters": {"gain": 2}},
        {"name": "muon", "sources": "2", "plugin": ECHO_SOURCE, "parameters": {"faulty": True}}]
    launcher = cluster.start_run({"trigger.duration": "1h", "selection.accept_fraction": 1,
                                  "fragments.group": groups})
    alarm = find_alarm(cluster.wait_for_events(), "source_health")
    assert re.search("readout:2 .*the fan has stopped", alarm["message"])
    cluster.control("mask", "ecal")
    cluster.wait_for_status(lambda status: status["incomplete"] > 0)
    launcher.terminate()
    report = cluster.finish_run(launcher)
    assert report["missing_sources"] == {"0": report["incomplete"], "1": report["incomplete"]}
