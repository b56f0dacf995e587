"""Checks the ledger's menus against the cluster file and the client's commands."""

import collections
import json
import tomllib

from file_formats import unpack_path_counts
from history_model import PATH_NAMES


def summarize_menu(parameters, paths):
    prescales = {path["name"]: path.get("prescale", 1) for path in paths}
    return {"parameters": parameters, **{name: prescales.get(name, 1) for name in PATH_NAMES}}


def summarize_selection_table(tables):
    return summarize_menu(tables["selection"]["parameters"], tables["selection"].get("path", []))


def parse_prescales(text):
    return {name: float(value) for name, value in (item.split("=") for item in text.split())}


def check_menu_sequence(history):
    """Each run has the menu of the latest command, and each change is a command's."""
    commands = {record["command"]["request_id"]: record["command"]
                for record in history.client_records if record["type"] == "command_sent"}
    next_menu = summarize_selection_table(history.runs[min(history.runs)].configuration)
    configured_run = None  # The run during which `configure` last set the next menu.
    changes = collections.defaultdict(list)  # By run.
    records = history.records["operator_action"] + [run.menu for run in history.runs.values()]
    for record in sorted(records, key=lambda record: record["sequence"]):
        command = commands.get(record.get("request_id"), {})
        open_run = next((run.number for run in history.runs.values() if run.start["sequence"]
                         < record["sequence"] <= (run.stop_sequence or 0)), None)
        if record["type"] == "menu":
            history.expect_equal("menus", f"the menu of run={record['run']}", summarize_menu(
                json.loads(record["parameters"]), record["paths"]), next_menu)
        elif command.get("command") == "configure":
            next_menu = summarize_selection_table(tomllib.loads(command["menu"]))
            configured_run = open_run
            history.statistics["configured_menus"] += 1
        elif command.get("command") == "prescale":
            changes[open_run].append(parse_prescales(command["prescales"]))
            if open_run is None or open_run != configured_run:
                next_menu.update(changes[open_run][-1])
    for run in history.runs.values():
        recorded = [{PATH_NAMES[row["path"]]: row["prescale"] for row in change["prescales"]}
                    for change in run.prescale_changes]
        history.expect_equal("menus", f"prescale changes of run={run.number}", recorded,
                             changes[run.number])


def check_prescale_starts(history, run):
    """A change applies from the first event of its luminosity block on."""
    blocks = {block["block"]: block for block in run.luminosity_blocks}
    end_event = run.start["first_event"] + len(run.outcomes)
    for index, change in enumerate(run.prescale_changes):
        first_event = min([*run.prescale_starts[index:index + 1], end_event])
        history.statistics["prescale_changes"] += 1
        history.expect_equal("menus", f"the first event of change={change}", first_event,
                             blocks.get(change["block"], {}).get("first_event", end_event))


def check_path_counts(history, run):
    """Requires check_events."""
    actual, expected = collections.Counter(), collections.Counter()
    for record in history.records["path_counts"]:
        for path, fired, kept in unpack_path_counts(record) if record["run"] == run.number else ():
            key = record["block"], path
            actual.update({(*key, "fired"): fired, (*key, "kept"): kept})
    for block in run.luminosity_blocks:
        for event in range(block["first_event"], block["end_event"]):
            fired, kept = history.path_results.get((run.number, event), (0, 0))
            for path in range(fired.bit_length()):
                key = block["block"], path
                expected.update({(*key, "fired"): fired >> path & 1,
                                 (*key, "kept"): kept >> path & 1})
    if actual != expected:
        history.report("path_counts", f"run={run.number} has surplus={dict(actual - expected)} and "
                                      f"lacks {dict(expected - actual)}, by (block, path)")


def check_menus(history):
    if not history.runs:
        return
    check_menu_sequence(history)
    for run in history.runs.values():
        check_path_counts(history, run)
        check_prescale_starts(history, run)
