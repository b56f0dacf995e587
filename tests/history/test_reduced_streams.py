"""Checks the history of a run with reduced streams, a slot pool and a transfer that prunes."""

from test_history import assert_no_violation, check_scenario, draw_scenario


def test_reduced_streams_keep_every_promise(tmp_path):
    scenario = draw_scenario(0, 1, 4)
    scenario["cluster"] = {"readouts": 4, "filters": 4, "storage_nodes": 3}
    scenario["trigger"].update(rate=200, luminosity_block="500ms")
    scenario["storage"]["segment_max_age"] = "500ms"
    scenario["transfer"] = {"process_count": 1}
    scenario["selection"].update(
        slots=4, parameters={"accept_modulus": 2, "sleep_us": 30000, "sleep_spread_us": 20000},
        path=[{"name": "first", "streams": ["physics"]},
              {"name": "second", "streams": ["calibration", "scouting"]}],
        stream=[{"name": "calibration", "sources": "1-2", "reduce": "filter"},
                {"name": "scouting", "sources": "none", "reduce": "filter"}])
    scenario["fault"] = [
        {"action": "restart", "target": target, "at": f"{800 * number}ms", "for": "200ms"}
        for number, target in enumerate(["storage:0", "filter:0", "manager:leader"], 1)]
    history = check_scenario(scenario, tmp_path / "history")
    assert_no_violation(history)
    assert history.statistics["reduced"] > 0
