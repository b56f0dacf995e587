"""Incast and stragglers. Rates and latencies are measured by bench/rates/measure_network.py."""

import pytest

from harness import create_fault

INCAST = {
    "cluster.readouts": 24,
    "trigger.rate": "300Hz",
    "fragments.mean_size": "2500B",
    "network.filter_link_rate": "100Mbit",
    "network.port_queue": "64kB",
    "network.mtu": 1500,
}


def test_drop_fewer_packets_with_shaping(create_cluster):
    settings = {**INCAST, "manager.block_events": 16, "manager.flush_timeout": "200ms"}
    shaped = create_cluster().run(settings)
    unshaped = create_cluster().run({**settings, "filter.shaping": False,
                                     "tcp.congestion_control": "reno"})
    assert shaped["incomplete"] == unshaped["incomplete"] == 0
    assert unshaped["link_drops"] > 2 * shaped["link_drops"]


def test_lose_nothing_on_bad_links(cluster):
    report = cluster.run({
        "cluster.racks": 2,
        "network.link_rate": "100Mbit",
        "network.rack_uplink_rate": "100Mbit",
        "network.port_queue": "32kB",
        "network.delay": "1ms",
        "network.loss": 0.01,
        "network.cross_traffic": [{"target": "filter:0", "rate": "120Mbit", "for": "300ms"}],
    }, [create_fault("throttle", "storage:0", length="300ms", rate="2Mbit")])
    assert report["link_drops"] > 0
    assert report["accepted"] > 0
    assert report["incomplete"] == 0


@pytest.mark.parametrize("action, lag_key", [("delay_responses", "response_lag_ms"),
                                             ("delay_fragments", "fragment_lag_ms")])
@pytest.mark.needs_idle_host
def test_name_readout_that_lags_beyond_buffers(cluster, action, lag_key):
    report = cluster.run({"trigger.duration": "5s", "readout.buffer_time": "300ms"},
                         [create_fault(action, "readout:2", length="3s", delay="1s")])
    assert report["incomplete"] == 0
    dead_times = report["dead_time_by_cause"]
    assert max(dead_times, key=dead_times.get).endswith("readout:2")
    lags = {entry["node"]: entry[lag_key] for entry in report["lagging_nodes"]}
    assert lags["readout:2"] > 500


def test_decide_events_while_readout_answers_seconds_late(cluster):
    report = cluster.run({"trigger.duration": "11s", "trigger.rate": "100Hz"},
                         [create_fault("delay_responses", "readout:2", length="10s",
                                       delay="1700ms")])
    assert report["incomplete"] == 0
    assert 1700 < report["latency_ms"]["max"] < 9000  # No event waited for the end of the fault.


def test_build_elsewhere_while_filter_is_cut_off_from_some_readouts(cluster):
    report = cluster.run({"trigger.duration": "9s", "trigger.rate": "200Hz", "cluster.filters": 3,
                          "selection.slots": 8, "selection.extra_time": "80ms",
                          "selection.extra_time_mode": "sleep"},
                         [create_fault("partition", "readout:0", length="8s", peers="filter:1",
                                       one_way=True)])
    assert report["incomplete"] == 0
    assert report["latency_ms"]["max"] < 6000  # No event waited for the end of the partition.


def test_pull_over_tcp_alone(cluster):
    report = cluster.run({**INCAST, "pull.max_datagram_response": "0B"})
    assert report["accepted"] > 0
    assert report["incomplete"] == 0


def test_replace_nodes_behind_io_threads_of_manager(cluster):
    report = cluster.run({"trigger.duration": "3s", "tcp.manager_io_threads": 2},
                         [create_fault("restart", "filter:0", length="200ms"),
                          create_fault("kill", "manager:leader", at="1500ms")])
    assert report["accepted"] > 0
    assert report["incomplete"] == 0


@pytest.mark.needs_idle_host
def test_give_slow_filter_less_work(cluster):
    cluster.up({"trigger.duration": "10min", "trigger.rate": "2kHz",
                "selection.extra_time": "500us", "selection.extra_time_mode": "spin",
                "node": [{"target": "filter:0", "speed": 0.1}]})
    cluster.control("start")
    slow, fast = cluster.wait_for_events(4000)["filters"]
    assert 2 * slow["decided_events"] < fast["decided_events"]
