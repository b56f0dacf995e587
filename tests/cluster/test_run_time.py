"""Every second of a run is live, dead or paused, and every loss of trigger times is declared."""

import json
import resource
import shutil
import signal
import struct
import time

import pytest

from control_api import request_from_active_manager
from harness import create_fault, wait_until

OUTAGE_S = 2.5


def wait_for_outage():
    end_time = time.monotonic() + OUTAGE_S
    wait_until(lambda: time.monotonic() >= end_time)


def stop_and_audit(cluster):
    cluster.wait_for_events()
    cluster.down()
    return json.loads(cluster.call("audit", cluster.data_directory, "--json").stdout)


def check_dead_time(report, min_time_s, node):
    dead_times = report["dead_time_by_cause"]
    assert sum(dead_times.values()) >= min_time_s
    assert max(dead_times, key=dead_times.get) == node
    assert report["vetoed"] >= 400 * min_time_s


@pytest.mark.parametrize("node", ["readout:1", "trigger:0"])
def test_count_dead_time_from_committed_start(cluster, node):
    cluster.up()
    cluster.signal_node(node, signal.SIGSTOP)
    if cluster.control("start", check=False).returncode != 0:  # The manager has noticed the node.
        cluster.control("start", "--force")
    wait_for_outage()
    cluster.signal_node(node, signal.SIGCONT)
    report = stop_and_audit(cluster)
    assert report["duration_s"] > OUTAGE_S
    check_dead_time(report, 0.95 * OUTAGE_S, node)


def test_count_dead_time_from_committed_resume(cluster):
    cluster.up()
    cluster.control("start")
    cluster.wait_for_events()
    cluster.control("pause")
    block_count = cluster.wait_for_status(lambda status: True)["luminosity_blocks"]
    cluster.wait_for_status(lambda status: status["luminosity_blocks"] > block_count + 1)
    cluster.signal_node("trigger:0", signal.SIGSTOP)
    cluster.control("resume")
    wait_for_outage()
    cluster.signal_node("trigger:0", signal.SIGCONT)
    check_dead_time(stop_and_audit(cluster), 0.95 * OUTAGE_S, "trigger:0")


def test_charge_hang_of_trigger_to_trigger(cluster):
    report = cluster.run({"trigger.duration": "4s", "readout.buffer_time": "500ms"},
                         [create_fault("pause", "trigger", length="2500ms")])
    check_dead_time(report, 1.5, "trigger:0")


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def edit_first_chunk(path, edit_body):
    """Replaces the body of a trigger record's first chunk, and returns the old one."""
    contents = path.read_bytes()
    size, = struct.unpack_from("<I", contents, 10)
    body = edit_body(contents[14:14 + size])
    record = contents[4:10] + struct.pack("<I", len(body)) + body
    path.write_bytes(struct.pack("<I", compute_crc32c(record)) + record + contents[14 + size:])
    return contents[14:14 + size]


def remove_first_times(path):
    """Leaves the record as a trigger does that repairs its first chunk, and dies before a claim."""
    def remove_times(body):
        first_event, end_event = struct.unpack_from("<QQ", body, 24)
        return body[:-2 - 4 * (end_event - first_event) - 4] + bytes(4) + body[-2:]
    return struct.unpack_from("<Q", edit_first_chunk(path, remove_times), 32)[0]


def test_declare_damage_that_an_earlier_process_repaired(cluster):
    cluster.up({"trigger.luminosity_block": "1h"})
    cluster.control("start")
    cluster.wait_for_events(300)
    assert not cluster.close()  # Kills every node.
    end_event = remove_first_times(cluster.data_directory / "trigger-0/run-000001/block-000000.tvt")
    cluster.run()
    report = json.loads(cluster.call("audit", cluster.data_directory, "--run", 1, "--json").stdout)
    assert [(loss["recorded_end"], loss["known_end"])
            for loss in report["runs"][0]["trigger_restarts"]] == [(0, end_event)]


def test_report_latency_as_unknown_without_the_trigger_record(cluster):
    expected = cluster.run()
    directory = cluster.data_directory / "trigger-0/run-000001"
    directory.rename(cluster.directory / "record")
    for copies in cluster.data_directory.glob("storage-*/triggers"):
        shutil.rmtree(copies)
    cluster.up()

    def query_latency():
        answer = json.loads(request_from_active_manager(cluster, "/v1/runs/1/latency"))
        return answer["complete"] and answer

    summary = cluster.call("summary", cluster.data_directory, "--json", check=False).stdout
    assert json.loads(summary)["latency_ms"]["p50"] is None
    assert wait_until(query_latency)["latency_ms"]["p50"] is None

    for path in list((cluster.directory / "record").glob("*.tvt")):
        path.rename(directory / path.name)
    answer = wait_until(query_latency)
    for name in ("latency_ms", "accepted_latency_ms", "late", "unknown_latency"):
        assert answer[name] == expected[name]


def test_name_trigger_record_that_claims_years(cluster):
    cluster.run()
    end_time = struct.pack("<q", 10 * 365 * 86400 * 10**9)

    def edit_end_times(directory_pattern):
        for path in cluster.data_directory.glob(f"{directory_pattern}/run-000001/block-000000.tvt"):
            edit_first_chunk(path, lambda body: body[:16] + end_time + body[24:])

    def run_audit(*options):
        return cluster.call("audit", cluster.data_directory, *options, check=False,
                            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_CPU, (5, 5)))

    expected = json.loads(run_audit("--json").stdout)
    edit_end_times("trigger-0")  # The file fails the committed checksum, so a copy is read.
    result = run_audit("--json")
    assert result.returncode == 0
    for name in ("triggered", "duration_s", "latency_ms", "series"):
        assert json.loads(result.stdout)[name] == expected[name]
    edit_end_times("storage-*/triggers")
    result = run_audit()
    assert result.returncode == 1
    assert "block-000000.tvt is missing, truncated or damaged" in result.stdout
