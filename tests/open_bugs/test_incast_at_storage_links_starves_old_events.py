"""When 300 filters write more than the storage links carry, a third or more of those links is
wasted, and some events get no outcome until the overload ends, while newer ones commit.

Plain use: the four storage links carry 60% of the kept events (40 kB each) for 26 s.
Expected: 85% of the link rate, under 0.1% assigned twice, no event older than 12 s (the buffers
give 4 s). Got: 55 to 65%, 3 to 5%, and 23 to 27 s. With `storage.max_unsynced_size` = 256kB: 96%,
none, and 4.8 s.
Cause: a node grants 32 MiB of credit whatever its link carries
(src/roles/storage/intake/credit_issuer.cpp), which is 9 s of this link. Over 1,000 connections send
at once, half of them wait in TCP's backoff, and the timeouts of
src/roles/filter/replication/batch_replicator.cpp add third and fourth copies.
"""

import pytest

from harness import create_fault
from overload_support import FARM, compute_accept_rate

SETTINGS = {**FARM, "cluster.filters": 300, "selection.slots": 2, "trigger.rate": "3kHz",
            "trigger.duration": "30s", "selection.accept_fraction": 0.1,
            "fragments.mean_size": "10kB"}
OFFERED_EVENTS_PER_S = 300
LINK_BITS_PER_S = 29e6
EVENT_BITS = 8 * 4 * 10_032
LINK_EVENTS_PER_S = 4 / 2 * LINK_BITS_PER_S / EVENT_BITS


@pytest.mark.measurement
def test_fill_overloaded_storage_links_in_event_order(cluster, has_fault):
    throttle = create_fault("throttle", "storage", at="3s", length="26s",
                            rate=f"{LINK_BITS_PER_S / 1e6 if has_fault else 1000}Mbit")
    report = cluster.run(SETTINGS, [throttle])
    capacity_hz = LINK_EVENTS_PER_S if has_fault else OFFERED_EVENTS_PER_S
    share = compute_accept_rate(cluster, 11, 29) / capacity_hz
    reassigned_share = report["reassigned"] / report["triggered"]
    max_latency_s = report["latency_ms"]["max"] / 1000
    print(f"{share=:.2f} {reassigned_share=:.4f} {max_latency_s=:.1f}")
    assert share >= 0.85
    assert max_latency_s <= 12
    assert not has_fault or reassigned_share < 0.001
