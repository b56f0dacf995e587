"""The overload matrix for a readout's link and a readout's processor."""

import statistics

import pytest

from overload_matrix import (DEEP_QUEUE, DROPPING_QUEUE, END_S, FRAGMENT_HEADER_BYTES,
                             LINK_BYTES_PER_BIT, MIN_GOODPUT_BY_SHARE, START_S, Limit, check_limit,
                             list_cases, simulate_limit, slow_processor, throttle_link)

PRODUCTION_RATE_HZ = 100_000
PRODUCTION_FRAGMENT_BYTES = 2500
SEND_NS_PER_BYTE = 0.6
CAUSES = ("readout:0",)
# Puts readout:0 alone behind the uplink of rack:1.
SEPARATE_RACK = ("cluster.racks=2", "node=[" + "".join(
    f'{{target="{role}", rack=0}}, '
    for role in ("readout", "filter", "manager", "storage", "etcd", "trigger"))
    + '{target="readout:0", rack=1}]')


def set_fragment_size(fragment_bytes):
    return f'fragments.group=[{{sources="0", mean_size="{fragment_bytes}B"}}]'


def limit_link(share, queue, rate_hz=PRODUCTION_RATE_HZ, fragment_bytes=PRODUCTION_FRAGMENT_BYTES):
    bits_per_s = share * rate_hz * (fragment_bytes + FRAGMENT_HEADER_BYTES) / LINK_BYTES_PER_BIT
    settings = ((throttle_link("readout:0", bits_per_s, queue),) if queue == DEEP_QUEUE else
                (*SEPARATE_RACK, throttle_link("rack:1", bits_per_s, queue, is_uplink=True)))
    return Limit(rate_hz, share, CAUSES, (set_fragment_size(fragment_bytes), *settings))


def limit_processor(share, rate_hz=PRODUCTION_RATE_HZ):
    # All of a byte's cost is charged to its sending. Otherwise the fragments that fill the buffer
    # would take processor time that no outcome of the 20 s shows.
    load = rate_hz * (PRODUCTION_FRAGMENT_BYTES + FRAGMENT_HEADER_BYTES) * SEND_NS_PER_BYTE * 1e-9
    return Limit(rate_hz, share, CAUSES, (set_fragment_size(PRODUCTION_FRAGMENT_BYTES),),
                 (slow_processor("readout:0", share * load), "source_ns_per_byte=0",
                  f"send_ns_per_byte={SEND_NS_PER_BYTE}"))


LIMITS = {name: limit for share in MIN_GOODPUT_BY_SHARE for name, limit in {
    f"deep_link_{share}": limit_link(share, DEEP_QUEUE),
    f"dropping_link_{share}": limit_link(share, DROPPING_QUEUE),
    # On these links of a few Mbit/s, echoes and reports take a noticeable share.
    f"slow_deep_link_{share}": limit_link(share, DEEP_QUEUE, 30_000, 100),
    f"slow_dropping_link_{share}": limit_link(share, DROPPING_QUEUE, 30_000, 100),
    f"processor_{share}": limit_processor(share)}.items()}

OPEN_BUGS = {"slow_dropping_link_0.5-oldest_event":
             "a full queue drops repeated responses more often than new ones"}


@pytest.mark.parametrize("limit, criterion", list_cases(LIMITS, OPEN_BUGS))
def test_limited_readout_meets_criterion(limit, criterion):
    check_limit(limit, criterion)


@pytest.mark.parametrize("name", LIMITS)
def test_limited_readout_keeps_its_datagram_paths(name):
    assert simulate_limit(LIMITS[name])["datagram_path_resets"] == 0


def test_starved_readout_serves_requests_instead_of_probes():
    # It has 0.15% of a core, or about 100 messages a second. One probe of each filter takes 15 s.
    limit = limit_processor(0.1, rate_hz=10_000)
    counts = simulate_limit(limit)["decided_by_second"][START_S + 1:END_S]
    assert statistics.mean(counts) >= 0.5 * limit.capacity_hz, counts
