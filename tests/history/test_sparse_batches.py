"""Checks the history of a run whose batches hold events that are not consecutive."""

from test_history import assert_no_violation, check_scenario, draw_scenario


def test_sparse_batches_keep_every_promise(tmp_path):
    scenario = draw_scenario(0, 1, 4)
    scenario["cluster"] = {"readouts": 4, "filters": 2, "storage_nodes": 3}
    scenario.setdefault("manager", {})["block_events"] = 32
    scenario["trigger"]["rate"] = 2000
    scenario["selection"].update(slots=2, parameters={"accept_modulus": 3, "sleep_us": 0})
    scenario["fault"] = [
        {"action": "restart", "target": target, "at": f"{800 * number}ms", "for": "200ms"}
        for number, target in enumerate(["storage:0", "filter:0", "manager:leader"], 1)]
    history = check_scenario(scenario, tmp_path / "history")
    assert_no_violation(history)
    assert history.records["kept_events"]
