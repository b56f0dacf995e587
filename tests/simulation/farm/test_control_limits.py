"""The overload matrix for the manager, the storage links and the filters' processors."""

import statistics

import pytest

from overload_matrix import (DEEP_QUEUE, DROPPING_QUEUE, END_S, FRAGMENT_HEADER_BYTES,
                             LINK_BYTES_PER_BIT, Limit, check_limit, list_cases, simulate_limit,
                             slow_processor, throttle_link)

SHARES = {"half": 0.5, "tenth": 0.1}
QUEUES = {"deep": DEEP_QUEUE, "dropping": DROPPING_QUEUE}
MANAGER_RATE_HZ = 100_000
# It receives a trigger time and a RejectedEvent with its SlotOwner. One event in 100 has an
# OutcomeReport.
MANAGER_BYTES_PER_EVENT = 8 + 12 + 3 + 0.01 * 178
MANAGER_EVENT_TIME_S = 0.5e-6 + 0.01 * 2e-6  # With that report.


def limit_manager_links(share, queue):
    bits_per_s = share * MANAGER_RATE_HZ * MANAGER_BYTES_PER_EVENT / LINK_BYTES_PER_BIT
    return Limit(MANAGER_RATE_HZ, share, ("manager:",),
                 (throttle_link("manager", bits_per_s, queue), "cluster.readouts=2"))


def limit_manager_processors(share):
    speed = share * MANAGER_RATE_HZ * MANAGER_EVENT_TIME_S
    return Limit(MANAGER_RATE_HZ, share, ("manager:",), ("cluster.readouts=2",),
                 (slow_processor("manager", speed),))


def limit_storage_links(share, queue):
    # Only accepted events count, because the rejected ones overtake them. Each node gets half.
    accepted_rate_hz = 500
    bytes_per_s = share * accepted_rate_hz / 2 * 4 * (10_000 + FRAGMENT_HEADER_BYTES)
    return Limit(accepted_rate_hz, share, ("storage",),
                 (throttle_link("storage", bytes_per_s / LINK_BYTES_PER_BIT, queue),
                  "cluster.readouts=4", "fragments.mean_size=10kB",
                  "selection.accept_fraction=0.25", f"trigger.rate={4 * accepted_rate_hz}Hz"),
                 count_key="accepted_by_second")


def limit_filter_processors(share):
    rate_hz = 50_000
    ceiling_hz = 1500 * 2 / 0.04
    return Limit(rate_hz, share, ("slots",),
                 ("cluster.readouts=2", "selection.slots=2", "selection.extra_time_mode=spin",
                  "selection.extra_time=40ms", "selection.extra_time_sigma=0.1"),
                 (slow_processor("filter", share * rate_hz / ceiling_hz),))


LIMITS = {}
for share_name, share in SHARES.items():
    LIMITS[f"manager_cpu-{share_name}"] = limit_manager_processors(share)
    LIMITS[f"filter_cpu-{share_name}"] = limit_filter_processors(share)
    for queue_name, queue in QUEUES.items():
        LIMITS[f"manager_link-{share_name}-{queue_name}"] = limit_manager_links(share, queue)
        LIMITS[f"storage_link-{share_name}-{queue_name}"] = limit_storage_links(share, queue)

MANAGER_ONSET = "the small messages that are under way when the limit begins take seconds"
OPEN_BUGS = {
    # The links at a half reach 0.88 to 0.93, by the timing of the run.
    **{f"{name}-goodput": MANAGER_ONSET for name in LIMITS if name.startswith("manager")},
    "filter_cpu-tenth-second_attempts": "slots that all slow down at once count as stalled"}


@pytest.mark.parametrize("limit, criterion", list_cases(LIMITS, OPEN_BUGS))
def test_overload_does_not_feed_itself(limit, criterion):
    check_limit(limit, criterion)


@pytest.mark.parametrize("name", [name for name in LIMITS if name.startswith("manager")])
def test_overloaded_manager_keeps_deciding_events(name):
    """Guards what the cases of OPEN_BUGS do reach."""
    counts = simulate_limit(LIMITS[name])["decided_by_second"][END_S - 4:END_S]
    min_share = 0.8 if LIMITS[name].share == 0.5 else 0.5
    assert statistics.mean(counts) >= min_share * LIMITS[name].capacity_hz, counts


def test_manager_that_hangs_behind_a_full_link_is_replaced_within_two_seconds():
    limit = limit_manager_links(0.5, DEEP_QUEUE)
    pause = '{action="pause", target="manager:leader", at="10s"}'
    report = simulate_limit(limit._replace(settings=(
        f"{limit.settings[0][:-1]}, {pause}]", *limit.settings[1:], "trigger.duration=13s")))
    assert report["failovers"] == 1
    assert 10 < float(report["failover_times"][0].split("s")[0]) < 12


def test_longer_path_to_the_manager_costs_no_throughput():
    fault = 'fault=[{action="throttle", target="manager", at="1s", delay="40ms"}]'
    settings = (fault, "cluster.readouts=2", "cluster.filters=400")
    report = simulate_limit(Limit(20_000, 1, (), settings))
    assert report["dead_time_fraction"] == 0
    assert report["failovers"] == 0
