"""A readout's buffer outlives its process, and nothing outlives the cluster."""

import contextlib
import os
import signal
import socket
from pathlib import Path

import pytest

from harness import REPOSITORY, TIMEOUT_SECONDS, create_fault, wait_until
from run_support import NO_RESTARTS, start_run
from selection_support import stop_run

SETTINGS = {"trigger.duration": None, "cluster.sources_per_process": 2}
FILTERS = ("filter:0", "filter:1")


@contextlib.contextmanager
def hold_backlog(cluster):
    """Yields while the run is paused, and each readout holds the fragments of undecided events."""
    start_run(cluster)
    with cluster.pause_nodes(*FILTERS):
        cluster.wait_for_status(lambda status: status["in_flight"] > 300)
        cluster.control("pause")
        cluster.wait_for_status(lambda status: status["trigger"]["paused_time_s"] > 0 and all(
            row["resolved_below"] >= status["triggered"] for row in status["readouts"]))
        yield


def finish_run(cluster):
    """Returns the missing sources of each incomplete event."""
    cluster.control("resume", check=False)
    cluster.wait_for_events()
    stop_run(cluster)
    cluster.down()
    cluster.audit()
    return [row["missing_sources"] for row in cluster.read_outcomes()
            if row["outcome"] == "incomplete"]


def wait_for_new_process(cluster, node, old_process_id):
    return wait_until(lambda: (found := cluster.find_node(node)) != old_process_id and found)


def list_buffer_holders(cluster):
    """Returns the subcommand of each process for each fragment buffer that it has open."""
    holders = []
    for process_id, arguments in cluster.find_processes().items():
        targets = set()
        for path in Path(f"/proc/{process_id}/fd").glob("*"):
            with contextlib.suppress(OSError):
                if "talvik-fragments" in os.readlink(path):
                    targets.add(path.stat().st_ino)
        holders += len(targets) * arguments[1:2]
    return sorted(holders)


@pytest.mark.parametrize("has_hardware", [False, True])
def test_serve_backlog_after_kill(cluster, detector, has_hardware):
    cluster.up({**(detector.start() if has_hardware else {}), **SETTINGS})
    with hold_backlog(cluster):
        cluster.kill_nodes("readout:0")
        # No other process inherits a buffer, which it could keep from being freed.
        wait_until(lambda: list_buffer_holders(cluster) == ["node", "node", "up", "up"])
    assert finish_run(cluster) == []
    assert not cluster.find_processes()


def test_keep_buffer_sizes_of_previous_process_while_a_run_needs_them(cluster):
    cluster.up({**SETTINGS, "readout.outage_time": "37s"})
    with hold_backlog(cluster):
        path = cluster.data_directory / "cluster.toml"
        text = path.read_text()
        assert text.count("37s") == 1
        path.write_text(text.replace("37s", "60s"))
        cluster.kill_nodes("readout:0")
    assert finish_run(cluster) == []
    assert "source=1 keeps buffer_size=" in (
        cluster.data_directory / "logs/readout-0.log").read_text()


def test_lose_only_the_damaged_fragments(cluster):
    cluster.up(SETTINGS)
    with hold_backlog(cluster):
        with cluster.pause_nodes("readout:0"), cluster.open_buffer("readout:0") as buffer:
            data = bytearray(buffer.read(4 << 20))  # It has the first chunks of source 0.
            for offset in range(0, len(data), 20_000):
                data[offset] ^= 1
            buffer.seek(0)
            buffer.write(data)
            buffer.flush()
            cluster.kill_nodes("readout:0")
    missing_sources = finish_run(cluster)
    assert set(missing_sources) == {"0"} and len(missing_sources) <= len(data) // 20_000 + 1


@pytest.mark.parametrize("has_hardware", [False, True])
def test_miss_no_fragment_after_sigterm(cluster, detector, has_hardware):
    cluster.up({**(detector.start() if has_hardware else {}), **SETTINGS, "restart.budget": 1})
    start_run(cluster)
    for _ in range(3):
        process_id = cluster.find_node("readout:2")
        os.kill(process_id, signal.SIGTERM)
        wait_for_new_process(cluster, "readout:2", process_id)
        triggered = cluster.wait_for_status(bool)["triggered"]
        cluster.wait_for_status(lambda status: status["decided_below"] > triggered + 100)
    missing_sources = finish_run(cluster)
    # An overloaded host may exceed the timeout, and the readout then says so.
    log = (cluster.data_directory / "logs/readout-2.log").read_text()
    assert missing_sources == [] or "may miss fragments" in log


def test_lose_buffer_with_empty_disk_fault(cluster):
    report = cluster.run({"trigger.duration": "2s"},
                         [create_fault("pause", "filter", "100ms", "1500ms"),
                          create_fault("restart", "readout:1", "1s", disk="empty")])
    assert report["missing_sources"].keys() == {"1"}
    assert [fault.get("keeps_data") for fault in report["faults"]] == [None, False]


def test_keep_buffer_in_descriptor_store_of_systemd(cluster):
    unit = (REPOSITORY / "packaging/systemd/talvik-node@.service.in").read_text()
    assert "\nFileDescriptorStoreMax=1\n" in unit and "\nNotifyAccess=main\n" in unit
    cluster.up({**SETTINGS, **NO_RESTARTS})
    cluster.kill_nodes("readout:0")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notify_socket:
        notify_socket.bind("")
        notify_socket.settimeout(TIMEOUT_SECONDS)
        cluster.environment["NOTIFY_SOCKET"] = "@" + notify_socket.getsockname()[1:].decode()
        cluster.start_node("readout:0")
        message, [descriptor], _, _ = socket.recv_fds(notify_socket, 100, 1)
    assert b"FDSTORE=1" in message.splitlines()
    with hold_backlog(cluster):
        cluster.kill_nodes("readout:0")
        cluster.environment["LISTEN_FDS"] = "1"
        cluster.start_node("readout:0", pass_fds=[3], preexec_fn=lambda: os.dup2(descriptor, 3))
        os.close(descriptor)
    assert finish_run(cluster) == []
