"""A selection can be a Python script, which the menu records like a library."""

import hashlib
import json
import signal
import sys

import numpy as np
import pytest

from harness import BINARY, REPOSITORY
from selection_support import list_accepted, stop_run
from transfer_support import take_run

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402

SCRIPT = """
import numpy as np
import cuts

class Selection:
    paths = ["unused", "even_sum"]

    def __init__(self, context):
        self.modulus = context.parameters["modulus"]
        self.sizes = context.book_histogram("sizes", "", ("source", [0, 1, 2, 3, 4]),
                                            ("bytes", 1, 0, 1e9))
        context.book_path_times()

    def load_conditions(self, run, luminosity_block):
        return f"block-{luminosity_block}"

    def select_event(self, event, output):
        assert not event.fragments[0].flags.writeable and not event.fragments[0].flags.owndata
        sums = np.array([view.sum() for view in event.fragments], "<u8")
        output.fill_histogram(self.sizes, np.arange(4), [view.size for view in event.fragments],
                              weight=2)
        output.add_path_time("even_sum", 1000)
        if sums.sum() % self.modulus == cuts.REMAINDER:
            output.fire_path("even_sum")
            output.add_product("reversed", sums[::-1])
            output.add_product("number", str(event.number).encode())
"""
FORK = "\n    def reinitialize_after_fork(self):\n        pass\n"
FAILING = """
import sys

class Selection:
    paths = ["kept"]

    def __init__(self, context):
        self.previous = None

    def select_event(self, event, output):
        previous, self.previous = self.previous, output
        kind = event.number % 50
        if kind == 10:
            raise KeyError("planted")
        if kind == 11:
            output.fire_path("undeclared")
        if kind == 12:
            event.fragments[0][0] = 1
        if kind == 13:
            return True
        if kind == 14:
            previous.fire_path("kept")
        if kind == 15:
            sys.exit(0)
"""


def write_script(cluster, text, **settings):
    path = cluster.directory / "menu.py"
    path.write_text(text)
    return {"selection.plugin": str(path), "selection.accept_fraction": None,
            "selection.timeout": "30s", **settings}


def write_summing_script(cluster, suffix=""):
    (cluster.directory / "cuts.py").write_text("REMAINDER = 0\n")
    return write_script(cluster, SCRIPT + suffix, **{
        "selection.parameters": {"modulus": 2}, "selection.slots": 2,
        "selection.files": [str(cluster.directory / "cuts.py")]})


@pytest.mark.parametrize("suffix, threads", [("", 1), (FORK, 1), ("", 2)],
                         ids=["spawn", "fork", "threads"])
def test_select_store_and_replay(cluster, suffix, threads):
    cluster.up({**write_summing_script(cluster, suffix), "selection.worker_threads": threads})
    take_run(cluster)
    accepted, event_count = list_accepted(cluster)
    assert 0.3 * event_count < len(accepted) < 0.7 * event_count
    for event in talvik.Run(cluster.data_directory, 1):
        sums = [int(view.sum()) for view in event.fragments]
        assert sum(sums) % 2 == 0 and list(event.paths) == ["even_sum"]
        assert event.products["reversed"].view("<u8").tolist() == sums[::-1]
        assert event.products["number"].tobytes() == str(event.number).encode()
        assert event.conditions_version == f"block-{event.luminosity_block}"
    histograms = talvik.load_histograms(cluster.data_directory, 1)
    assert histograms["sizes"].values().tolist() == [[2 * histograms.filled_count]] * 4
    assert histograms.path_cpu_seconds["even_sum"] > 0
    assert "0 with a different verdict" in cluster.call(
        "replay", cluster.data_directory, "--run", 1).stderr


def test_keep_the_recorded_script_until_apply(cluster):
    cluster.up(write_summing_script(cluster))
    script = cluster.directory / "menu.py"
    digest = hashlib.sha256(script.read_bytes()).hexdigest()
    cluster.control("start")
    cluster.wait_for_events(100)
    script.write_text(SCRIPT.replace("== cuts", "!= cuts"))
    cluster.signal_nodes(["filter:0", "filter:1"], signal.SIGKILL)
    cluster.wait_for_events(cluster.get_status()["triggered"] + 300)
    stop_run(cluster)
    assert digest in json.dumps(json.loads(
        cluster.call("summary", cluster.data_directory, "--json").stdout))
    assert cluster.control("start", check=False).returncode != 0
    assert "is no longer the library" in cluster.call(
        "replay", cluster.data_directory, "--run", 1, check=False).stderr
    cluster.control("apply")
    take_run(cluster)
    for run in (1, 2):
        assert {sum(int(view.sum()) for view in event.fragments) % 2
                for event in talvik.Run(cluster.data_directory, run)} == {run - 1}


def test_flag_only_the_events_on_which_the_script_fails(cluster):
    cluster.up(write_script(cluster, FAILING))
    take_run(cluster)
    rows = cluster.read_outcomes()
    assert [int(row["event"]) for row in rows if "selection_error" in row["flags"]] == [
        number for number in range(len(rows)) if 10 <= number % 50 <= 15]
    logs = "".join(path.read_text() for path in cluster.data_directory.glob("logs/filter-*.log"))
    for text in ('raise KeyError("planted")', "is not one of the selection's paths", "read-only",
                 "must return None", "valid only during the call"):
        assert text in logs


@pytest.mark.parametrize("text, message", [
    ("", "must define a class Selection"), ("def broken(:\n", "SyntaxError"),
    ("import absent_module\n", "No module named 'absent_module'")])
def test_check_refuses_a_broken_script(cluster, text, message):
    result = cluster.call("check", cluster.write_scenario(write_script(cluster, text)), check=False)
    assert result.returncode == 2 and message in result.stderr


def test_refuse_an_import_that_the_menu_does_not_record(cluster):
    settings = {**write_summing_script(cluster), "selection.files": []}
    result = cluster.call("run", cluster.write_scenario(settings), "--data", cluster.data_directory,
                          check=False)
    assert result.returncode != 0 and "cuts.py to selection.files" in result.stderr


@pytest.mark.parametrize("subdirectory", [".", "modules", "../common"])
def test_refuse_an_unlisted_module_that_the_script_adds_to_sys_path(cluster, subdirectory):
    script = cluster.directory / "menu/menu.py"
    script.parent.mkdir()
    module = (script.parent / subdirectory / "cuts.py").resolve()
    module.parent.mkdir(exist_ok=True)
    module.write_text("REMAINDER = 0\n")
    script.write_text(f"import sys\nsys.path.insert(0, '{module.parent}')\n{SCRIPT}")
    settings = {**write_summing_script(cluster), "selection.plugin": str(script),
                "selection.files": []}
    result = cluster.call("run", cluster.write_scenario(settings), "--data", cluster.data_directory,
                          check=False)
    assert result.returncode != 0 and f"add {module} to selection.files" in result.stderr


def test_run_the_example_saved_with_a_byte_order_mark(cluster):
    text = (REPOSITORY / "examples/dijet/energy_selection.py").read_text()
    cluster.up(write_script(cluster, "\ufeff" + text.replace("\n", "\r\n"), **{
        "fragments.distribution": "fixed", "fragments.mean_size": "400B",
        "selection.parameters": {"min_energy_gev": 0}}))
    take_run(cluster, 50)
    events = list(talvik.Run(cluster.data_directory, 1))
    assert len(events) == list_accepted(cluster)[1]
    for event in events:
        counts = np.concatenate(event.fragments).view("<u2")[1::2]
        assert event.products["total_et"].view("<f4")[0] == pytest.approx(0.05 * counts.sum())
