import pytest

from harness import create_fault


def test_exclude_pause_of_filter_from_selection_timeout(cluster):
    # The only filter is always inside an event, and the pause is longer than the timeout.
    report = cluster.run(
        {"cluster.filters": 1, "trigger.rate": "40Hz", "trigger.duration": "4s",
         "selection.slots": 64, "selection.timeout": "2s", "selection.extra_time": "300ms",
         "selection.extra_time_distribution": "fixed", "selection.extra_time_mode": "sleep"},
        [create_fault("pause", "filter:0", at="700ms", length="3s")])
    assert report["latency_ms"]["max"] > 2000
    assert {row["flags"] for row in cluster.read_outcomes()} == {""}
    assert "selection_error" not in (cluster.data_directory / "logs/filter-0.log").read_text()


@pytest.mark.needs_idle_host  # A worker that waits for a core is charged that time.
def test_exclude_short_pauses_of_filter_from_selection_timeout(cluster):
    # Each event needs over 3 s of wall time during the pauses.
    pauses = create_fault("pause", "filter:0", at="1s", length="66ms", every="70ms", count=90)
    report = cluster.run(
        {"cluster.filters": 1, "trigger.rate": "4Hz", "trigger.arrivals": "periodic",
         "trigger.duration": "3s", "selection.slots": 1, "selection.timeout": "2s",
         "selection.extra_time": "200ms", "selection.extra_time_distribution": "fixed"}, [pauses])
    assert report["selection_errors"] == 0
