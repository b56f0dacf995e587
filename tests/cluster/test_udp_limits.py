"""Hosts whose UDP sockets lack offload, buffer space or a path."""

import pytest

from harness import BINARY


def start_limited_run(cluster, limit):
    library = BINARY.parents[1] / "lib/talvik/tests/liblimited_udp.so"
    cluster.environment["LD_PRELOAD"] = f"{cluster.environment.get('LD_PRELOAD', '')}:{library}"
    cluster.environment["TALVIK_TEST_UDP_LIMIT"] = limit
    cluster.up({"fragments.mean_size": "5kB"})
    cluster.control("start")


def wait_for_alarm_message(cluster, code, text):
    cluster.wait_for_status(lambda status: any(
        alarm["code"] == code and text in alarm["message"] for alarm in status["alarms"]))


def test_send_single_datagrams_if_segmentation_fails(cluster):
    start_limited_run(cluster, "no_segmentation")
    status = cluster.wait_for_events(1500)
    assert status["incomplete"] == 0
    assert "tcp_fallback" not in [alarm["code"] for alarm in status["alarms"]]
    assert (cluster.data_directory / "logs/readout-0.log").read_text().count("UDP_SEGMENT") == 1
    assert "use TCP" not in (cluster.data_directory / "logs/filter-0.log").read_text()


@pytest.mark.parametrize("limit", ["small_buffer", "small_send_buffer"])
def test_small_socket_buffer_raises_an_alarm(cluster, limit):
    start_limited_run(cluster, limit)
    wait_for_alarm_message(cluster, "socket_buffer_small",
                           "readout:0-3, filter:0-1 limited to a UDP buffer of 212992")


def test_blocked_datagrams_raise_an_alarm(cluster):
    start_limited_run(cluster, "firewall")
    wait_for_alarm_message(cluster, "tcp_fallback", "from 4 of the readouts, first readout:0")
    assert cluster.wait_for_events()["incomplete"] == 0
