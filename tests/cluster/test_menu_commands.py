"""`ctl configure` and `ctl prescale`, wide menus and products."""

import importlib
import json
import os
import re
import signal
import threading
import time

import h5py
import pytest

from control_api import get_active_node, request_from_active_manager
from harness import BINARY, REPOSITORY, format_toml, wait_until
from selection_support import compile_library, find_plugin, list_accepted, stop_run


@pytest.fixture
def talvik(monkeypatch):
    monkeypatch.syspath_prepend(BINARY.parents[1] / "python")
    return importlib.import_module("talvik")


def configure(cluster, check=True, **keys):
    path = cluster.directory / "menu.toml"
    lines = ["\ufeff[selection]", *(f"{key} = {format_toml(value)}" for key, value in keys.items())]
    path.write_text("\n".join(lines), newline="\r\n")
    return cluster.control("configure", path, check=check)


def read_summary(cluster, run):
    output = cluster.call("audit", cluster.data_directory, "--run", run, "--json").stdout
    return json.loads(output)["runs"][0]


def list_prescales(cluster):
    document = json.loads(request_from_active_manager(cluster, "/v1/paths"))
    return [path["prescale"] for path in document["paths"]]


def take_run(cluster):
    cluster.control("start")
    cluster.wait_for_events(200)
    return stop_run(cluster)


def test_change_menu_between_runs_without_restart(cluster, talvik):
    cluster.up()
    filter_process = cluster.find_node("filter:0")
    cluster.control("start")
    configure(cluster, plugin=find_plugin("wide_selection"), parameters={"stride": 4093},
              path=[{"name": "p0", "prescale": 0}])
    assert cluster.wait_for_events()["menu"]["name"] == "calorimeter"
    stop_run(cluster)
    take_run(cluster)
    assert cluster.find_node("filter:0") == filter_process
    assert 'talvik_path_kept_total{path="p4093"} ' in request_from_active_manager(
        cluster, "/metrics")
    cluster.down()
    cluster.up()
    assert take_run(cluster)["menu"]["name"] == "wide"
    cluster.down()
    cluster.up({"selection.accept_fraction": 0.5})
    assert take_run(cluster)["menu"]["name"] == "calorimeter"
    cluster.down()

    summary = read_summary(cluster, 2)
    assert len(summary["paths"]) == 4096
    assert summary["paths"]["p0"] == {"fired": summary["triggered"], "kept": 0}
    events = list(talvik.Run(cluster.data_directory, 2))
    assert [event.number for event in events] == [
        number for number in range(summary["triggered"]) if number % 4096 != 0]
    for event in events:
        assert event.paths == [f"p{event.number * 4093 % 4096}"]
        assert event.products["event"].view("<u8").tolist() == [event.number]
        assert event.products["padding"].tobytes() == b"xxx"
    for run in (1, 2, 3, 4):
        cluster.call("replay", cluster.data_directory, "--run", run)
    changed = cluster.call("replay", cluster.data_directory, "--run", 2,
                           "--set", "selection.parameters.stride=1", check=False)
    assert changed.returncode == 1 and "\n1,p4093,p1,0\n" in changed.stdout
    cluster.audit()


def test_keep_menu_after_refused_commands(cluster):
    cluster.up()
    scripted = find_plugin("scripted_selection")
    for keys, expected_text in [
            ({"plugin": "absent.so"}, "absent.so: No such file"),
            ({"path": [{"name": "jets"}]}, '"jets" is not a path of plug-in calorimeter'),
            ({"plugin": scripted, "parameters": {"create": "throw", "directory": "/dev/null"}},
             "no calibration file"),
            ({"plugin": find_plugin("future_abi_selection")}, "abi_version=99"),
            ({"conditions_timeout": "1s"}, "belongs in the cluster file"),
            ({"slots": 4}, "belongs in the cluster file")]:
        result = configure(cluster, check=False, **keys)
        assert result.returncode != 0 and expected_text in result.stderr
    for argument, expected_text in [("jets=2", "not a path"), ("jet=0.5", "from 1 to"),
                                    ("jet", "PATH=VALUE")]:
        result = cluster.control("prescale", argument, check=False)
        assert result.returncode != 0 and expected_text in result.stderr
    assert take_run(cluster)["menu"]["name"] == "calorimeter"
    cluster.down()
    assert read_summary(cluster, 1)["prescale_changes"] == []


def test_confirm_configure_only_after_filters_have_prepared(cluster):
    cluster.up()
    gate, creations = cluster.directory / "create_gate", cluster.directory / "creations"
    gate.touch()
    menu = cluster.directory / "menu.toml"
    menu.write_text("selection = " + format_toml({
        "plugin": find_plugin("scripted_selection"),
        "parameters": {"directory": cluster.directory, "scripts": []}}))
    command = cluster.spawn("ctl", "configure", menu, "--config", cluster.config_path)
    wait_until(lambda: creations.exists() and len(creations.read_text().split()) == 2)
    take_run(cluster)
    assert command.poll() is None
    gate.unlink()
    assert command.wait() == 0
    assert take_run(cluster)["accepted"] == 0
    assert len(creations.read_text().split()) == 2
    cluster.down()


def test_change_prescales_at_luminosity_block_boundary(cluster):
    cluster.up({"selection.accept_fraction": 0.9, "trigger.rate": "1kHz"})
    cluster.control("prescale", "total_energy=0")
    cluster.control("start")
    status = cluster.wait_for_events(600)
    output = cluster.control("prescale", "jet=2.5", "dijet=0").stdout
    cluster.signal_node(get_active_node(status), signal.SIGKILL)
    wait_until(lambda: list_prescales(cluster) == [2.5, 0, 0])
    cluster.wait_for_events(1500)
    stop_run(cluster)
    request_from_active_manager(cluster, "/v1/commands",
                                {"command": "prescale", "prescales": "dijet=7"})
    take_run(cluster)
    assert list_prescales(cluster) == [2.5, 7, 0]
    cluster.down()

    summary = read_summary(cluster, 1)
    change, = summary["prescale_changes"]
    index = change["luminosity_block"]
    assert f"from luminosity block {index}" in output
    blocks = summary["luminosity_blocks"]
    assert change["first_event"] == blocks[index]["first_event"]
    before, after = ([block["paths"]["jet"] for block in part if "jet" in block["paths"]]
                     for part in (blocks[:index], blocks[index:]))
    assert before and all(row["kept"] == row["fired"] and row["prescale"] == 1 for row in before)
    fired, kept = (sum(row[name] for row in after) for name in ("fired", "kept"))
    assert abs(kept - 0.4 * fired) < 5 * (0.24 * fired) ** 0.5 < 0.2 * fired
    assert summary["paths"]["total_energy"]["kept"] == 0
    assert summary["paths"]["jet"]["kept"] == len(list_accepted(cluster)[0])
    assert "with a different verdict" in cluster.call(
        "replay", cluster.data_directory, "--run", 1).stderr


def count_recorded_prescales(cluster):
    return sum(path.read_bytes().count(b"prescale jet=2")
               for path in cluster.data_directory.glob("storage-0/ledger/*/*.tvl"))


@pytest.mark.parametrize("failed_node", [None, "trigger:0", "manager:0"])
def test_commit_prescale_before_its_block_although_the_log_stalls(cluster, detector, failed_node):
    block_seconds = 0.5
    cluster.up({**detector.start(), "cluster.managers": 1, "cluster.etcd_members": 1,
                "restart.budget": 20})
    cluster.control("start")
    run_time_s = cluster.wait_for_events()["run_time_s"]
    latest_start = time.monotonic() - run_time_s
    # Only a write that carries the command shows it, so the stall begins at various times.
    for index, delay_ms in enumerate(range(0, 40, 3)):
        cluster.wait_for_events(20)
        etcd = wait_until(lambda: cluster.find_node("etcd:0"))
        earliest_commit_s = time.monotonic() - latest_start
        command = cluster.spawn("ctl", "prescale", "jet=2", "--config", cluster.config_path)
        time.sleep(delay_ms / 1000)
        os.killpg(etcd, signal.SIGSTOP)
        time.sleep(2 * block_seconds)
        was_committed = count_recorded_prescales(cluster) > index
        if failed_node == "trigger:0":
            cluster.signal_node(failed_node, signal.SIGKILL)
            time.sleep(0.6)
        elif failed_node:
            # etcd commits the pending write only while its connection is open.
            cluster.signal_node(failed_node, signal.SIGSTOP)
            threading.Timer(0.3, cluster.signal_node, [failed_node, signal.SIGKILL]).start()
        if not was_committed:
            earliest_commit_s = time.monotonic() - latest_start
        os.killpg(etcd, signal.SIGCONT)
        assert command.wait() == 0, (delay_ms, cluster.output_path.read_text())
        block = int(re.search(r"luminosity block (\d+)", cluster.output_path.read_text())[1])
        assert block * block_seconds > earliest_commit_s
        wait_until(lambda: count_recorded_prescales(cluster) == index + 1)
    stop_run(cluster)
    cluster.call("audit", cluster.data_directory)


@pytest.mark.parametrize("locks_device", [False, True])
def test_keep_only_worker_through_refused_configure(cluster, locks_device):
    plugin = find_plugin("scripted_selection")
    cluster.up({"cluster.filters": 1, "selection.accept_fraction": None, "selection.plugin": plugin,
                "selection.worker_start": "spawn", "selection.spare_workers": 0,
                "selection.parameters": {"directory": cluster.directory, "scripts": [],
                                         "locks_device": locks_device}})
    cluster.control("start")
    cluster.wait_for_events(1500)
    stop_run(cluster)
    worker = int((cluster.directory / "creations").read_text().split()[-1])
    result = configure(cluster, check=False, plugin=plugin,
                       parameters={"directory": cluster.directory, "create": "throw"})
    assert "no calibration file" in result.stderr
    assert os.path.exists(f"/proc/{worker}")


def test_read_products_from_hdf5_and_from_stream_without_fragments(cluster, talvik):
    cluster.run({"selection.accept_fraction": None,
                 "selection.plugin": find_plugin("wide_selection"),
                 "selection.parameters": {"period": 10, "stride": 7},
                 "selection.path": [{"name": "p0", "streams": ["scouting"]}],
                 "selection.stream": [{"name": "scouting", "sources": "none"}]})
    accepted, event_count = list_accepted(cluster)
    assert accepted == list(range(0, event_count, 10))

    destination = cluster.directory / "destination"
    cluster.call("transfer", destination, "--data", cluster.data_directory)
    events = list(talvik.Run(destination, 1).read_events(stream="scouting"))
    assert [int(event.products["event"].view("<u8")[0]) for event in events] == accepted
    assert all(fragment is None for event in events for fragment in event.fragments)
    assert events[10].paths == ["p0", "p700"]

    path = cluster.directory / "run.h5"
    cluster.call("export", cluster.data_directory, "--run", 1, "--output", path)
    with h5py.File(path) as file:
        products = file["products"]
        rows = products["name_index"][:] == list(file.attrs["product_names"]).index("event")
        data = products["data"][:]
        assert [int.from_bytes(data[offset:offset + 8], "little")
                for offset in products["offset"][:][rows].tolist()] == accepted


@pytest.mark.parametrize("name", ['njets>=2 eta<=0.5 odd, "first" byte', ",odd", "odd "])
def test_prescale_path_whose_name_has_separators(cluster, name):
    source = (REPOSITORY / "tests/plugins/parity_selection.c").read_text()
    library = compile_library(cluster.directory / "libcuts.so",
                              source.replace(r'"odd, \"first\" byte"', json.dumps(name)),
                              "-I", REPOSITORY / "include")
    cluster.up({"selection.plugin": library})
    cluster.control("prescale", f"{name}=10")
    cluster.control("start")
    cluster.wait_for_events()
    assert list_prescales(cluster) == [10]
