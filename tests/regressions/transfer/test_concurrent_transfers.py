"""Several instances of `talvik transfer` share a destination."""

from concurrent.futures import ThreadPoolExecutor

from run_support import ONE_MANAGER, query_json, take_run
from transfer_support import PRUNE, SETTINGS, call_transfer, format_destinations


def test_report_no_error_while_other_instances_retire_the_runs(cluster, tmp_path):
    arguments = format_destinations(cluster, tmp_path / "tier-0", *PRUNE, "--retire")
    cluster.up({**SETTINGS, **ONE_MANAGER, "trigger.duration": None})
    for _ in range(3):
        for _ in range(5):
            take_run(cluster, 300)
        with ThreadPoolExecutor(3) as executor:
            results = executor.map(lambda _: call_transfer(cluster, *arguments), range(3))
        assert not [result.stderr for result in results if "error" in result.stderr]
    assert sum(run["retired"] for run in query_json(cluster, "runs")) == 14
