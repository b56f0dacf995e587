"""Plays a round's events back on a second cluster, and checks the promises of a playback."""

import json

from cluster import format_value

PERMISSIVE_LIMITS = [
    f"--max-{name}=100%" for name in ("missing", "dead-time", "errors", "uncertainty")
]


def enable_playback(state):
    """Needs the generator, whose trigger type is 0, and no transfer. The active manager and a
    filter are killed in the playback."""

    def play_longest_run():
        run_tool, directory = state.cluster.run_tool, state.directory / "playback"
        (directory / "records").mkdir(parents=True)
        sample, data, destination = (directory / name for name in ("sample", "data", "tier0"))
        run = max(state.client.statuses, key=lambda status: status["accepted"])["run"]
        parameters = state.parameters | {"log_directory": str(directory / "records")}
        settings = state.settings | {"selection.parameters": parameters, "trigger.duration": "5s"}
        settings["fault"] = [
            {"action": "restart", "target": target, "at": "2s", "for": "0.3s"}
            for target in ("manager:leader", "filter:0")
        ]
        arguments = ["playback", "prepare", state.cluster.data_directory, "--run", run]
        results = [run_tool(*arguments, "--to", sample)]
        (directory / "scenario.toml").write_text(
            "".join(f"{key} = {format_value(value)}\n" for key, value in settings.items())
            + (sample / "playback.toml").read_text()
        )
        results += [
            run_tool("run", directory / "scenario.toml", "--data", data),
            run_tool("format", "--destination", destination),
            run_tool("transfer", destination, "--data", data),
        ]
        paths = [data, destination, destination / "run-000001/streams/physics"]
        outputs = [run_tool("good-blocks", path, *PERMISSIVE_LIMITS).stdout for path in paths]
        state.tool_results["playback"] = {
            "run": run,
            "errors": [result.stderr[-300:] for result in results if result.returncode],
            "good_blocks": [json.loads(output) for output in outputs],
            "marks": [r["playback"] for r in json.loads(run_tool("runs", data, "--json").stdout)],
        }

    state.offline_tasks.append(play_longest_run)


def check_playback(checker):
    """No block is good, and each selection gets an original event with its run and block."""
    if not (result := checker.record.tool_results.get("playback")):
        return
    has_good_block = any(any(blocks.values()) for blocks in result["good_blocks"])
    if result["errors"] or has_good_block or not all(result["marks"] or [False]):
        checker.add_violation("N11 playback_quality", f"{result}")
    originals = {
        (run, call.block, call.digest)
        for (run, _), calls in checker.record.selections.items()
        for call in calls
        if run == result["run"] and not call.absent_mask
    }
    checker.counts["played_events"] += len(checker.record.played_events)
    if differences := set(checker.record.played_events) - originals:
        checker.add_violation("N11 playback_input", f"(run, block, digest) {min(differences)}")
