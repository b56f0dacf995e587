"""talvik.subscribe against a running cluster."""

import itertools
import json
import signal
import struct
import sys
import time
import urllib.request

import pytest

from control_api import get_active_node, get_active_origin
from harness import BINARY, wait_until
from selection_support import find_plugin

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402


def take_events(subscription, event_count):
    events = list(itertools.islice(subscription, event_count))
    assert len(events) == event_count
    return events


def test_samples_match_the_ledger_and_survive_failures(cluster):
    cluster.up({"cluster.storage_nodes": 3, "selection.accept_fraction": 0.3,
                "trigger.type": [{"id": 7, "fraction": 0.5}]})
    assert list(talvik.subscribe(cluster.data_directory, timeout=0.3)) == []
    start_time = time.monotonic()
    subscription = talvik.subscribe(cluster.data_directory, rate=100, timeout=120)
    cluster.control("start")
    events = take_events(subscription, 300)
    assert time.monotonic() - start_time >= 3

    # The subscriber reads nothing meanwhile, and later continues with recent events.
    resume_event = cluster.wait_for_events(2500)["decided_below"]
    cluster.signal_node("storage:0", signal.SIGSTOP)
    cluster.signal_node(get_active_node(cluster.wait_for_status(bool)), signal.SIGKILL)
    events += take_events(subscription, 200)
    assert events[-1].number > resume_event
    cluster.signal_node("storage:0", signal.SIGCONT)
    cluster.down()
    with pytest.raises(ConnectionError):
        talvik.subscribe(cluster.data_directory)

    assert len({event.number for event in events}) == len(events)
    assert {event.outcome for event in events} == {talvik.Outcome.ACCEPTED, talvik.Outcome.REJECTED}
    stored_events = {event.number: event for event in talvik.Run(cluster.data_directory, 1)}
    outcomes = talvik.Run(cluster.data_directory, 1).load_outcomes()
    assert {event.trigger_type for event in events} == {0, 7}
    for event in events:
        assert event.trigger_type == outcomes["trigger_type"][event.number]
        assert event.luminosity_block == outcomes["luminosity_block"][event.number]
        assert (event.run, len(event.fragments), event.missing_sources) == (1, 4, [])
        assert (event.number in stored_events) == (event.outcome == talvik.Outcome.ACCEPTED)
        if stored := stored_events.get(event.number):
            assert (event.paths, event.trigger_time_ns) == (stored.paths, stored.trigger_time_ns)
            assert list(map(bytes, event.fragments)) == list(map(bytes, stored.fragments))


def test_sample_fast_events_as_often_as_slow_ones(cluster):
    cluster.up({"selection.plugin": find_plugin("uneven_selection"), "selection.slots": 16,
                "selection.parameters": {"kept_event_ms": 3000}, "trigger.rate": "25Hz"})
    subscription = talvik.subscribe(cluster.data_directory, rate=1000, timeout=120)
    cluster.control("start")
    # Nearly every event is sampled, and every fifth is slow.
    assert sum(event.paths == ["jet"] for event in take_events(subscription, 150)) < 50


def test_yield_no_event_of_another_cluster_on_the_same_ports(cluster):
    cluster.up({"cluster.name": "test_stand"})
    cluster.control("start")
    other_path = cluster.directory / "physics.toml"
    other_path.write_text(cluster.config_path.read_text().replace("test_stand", "physics"))
    with pytest.raises(ConnectionError, match="another cluster.name"):
        talvik.subscribe(other_path)


def test_yield_an_event_once_although_two_filters_sampled_it():
    class Client:
        def fetch_document(self, _path: str, **_options: int) -> dict:
            return {"storage_urls": ["unused"], "run": 1, "paths": []}

        def fetch_body(self, _url: str, _path: str) -> bytes:
            return bytes(8) + b"".join(struct.pack("<IQHHIIIH", 1, event, 0, 0, 0, 0, 0, 0)
                                       for event in (7, 7, 8))

    events = take_events(talvik.Subscription(Client(), 10, 1), 2)
    assert [event.number for event in events] == [7, 8]


def test_omit_the_context_unless_it_is_requested(cluster):
    cluster.up({"selection.accept_fraction": 0})
    cluster.control("start")
    url = cluster.wait_for_events()["storage_urls"][0] + "/v1/samples?rate=100&count=1"

    def fetch_body(query=""):
        with urllib.request.urlopen(url + query) as response:
            return response.read()

    (cursor,) = struct.unpack("<Q", fetch_body())
    sample = wait_until(lambda: fetch_body(f"&cursor={cursor}")[8:])
    header = struct.Struct("<IQHHII")
    run, _, source_count, flags, path_count, size = header.unpack_from(sample)
    assert (run, source_count, flags, path_count, header.size + size) == (1, 4, 0, 0, len(sample))


def test_subscription_uses_the_credentials(cluster):
    credentials = cluster.directory / "credentials"
    cluster.call("credentials", credentials)
    cluster.up({"security.api_token_file": credentials / "api_token",
                "security.tls_directory": credentials})
    cluster.control("mask", 2)
    cluster.control("start")
    assert next(talvik.subscribe(cluster.config_path, timeout=120)).missing_sources == [2]
    url = get_active_origin(cluster.wait_for_status(bool))
    with pytest.raises(talvik.InputError, match="token"):
        talvik.subscribe(url, ca_file=credentials / "ca.crt")
    take_events(talvik.subscribe(url, ca_file=credentials / "ca.crt", timeout=120,
                                 token=(credentials / "api_token").read_text()), 1)
    with pytest.raises(talvik.InputError, match="rate=1000000"):
        talvik.subscribe(cluster.config_path, rate=10**6)


@pytest.mark.parametrize("idle_node, replaced_manager",
                         [("http://storage-0", None), (None, "http://manager-0")])
def test_leave_a_node_that_answers_but_is_cut_off(monkeypatch, idle_node, replaced_manager):
    cursors = itertools.count(1)

    def fetch_body(_client, url, path):
        if path.startswith("/v1/samples"):
            return (struct.pack("<Q", 0) if url == idle_node
                    else struct.pack("<QIQHHIIIH", next(cursors), 2, 5, 1, 0, 0, 0, 0, 0))
        return json.dumps({"run": 1 if url == replaced_manager else 2, "paths": [],
                           "managers": ["http://manager-0", "http://manager-1"],
                           "storage_urls": ["http://storage-0", "http://storage-1"]})

    monkeypatch.setattr(talvik.live.ApiClient, "fetch_body", fetch_body)
    [event] = take_events(talvik.subscribe("http://manager-0", timeout=20), 1)
    assert (event.run, event.number) == (2, 5)


@pytest.mark.parametrize("new_run", [1, 2])
def test_read_the_paths_of_a_cluster_that_is_set_up_anew(monkeypatch, new_run):
    def fetch_body(_client, _url, path):
        if path.startswith("/v1/samples"):
            return struct.pack("<QIQHHIHIIH", next(cursors), run, 5, 1, 0, 1, 0, 0, 0, 0)
        return json.dumps({"run": run, "paths": [{"name": name}],
                           "storage_urls": ["http://storage-0"]})

    monkeypatch.setattr(talvik.live.ApiClient, "fetch_body", fetch_body)
    run, name, cursors = 2, "jet", itertools.count(2**60)
    subscription = talvik.subscribe("http://manager-0", timeout=20)
    assert next(subscription).paths == ["jet"]
    run, name, cursors = new_run, "muon", itertools.count(2**50)
    [event] = take_events(subscription, 1)
    assert (event.run, event.paths) == (new_run, ["muon"])
