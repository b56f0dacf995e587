"""Loads and checks the raw fragments of docs/reference/trigger-hardware.md."""

import struct
from collections import defaultdict, namedtuple

import formats
from workload import DESYNCHRONIZED_SOURCE

RawFragment = namedtuple("RawFragment", "run source event time payload has_valid_checksum")
FIRST_RAW_EVENT = 1 << 63
FIRST_BLOCK_RAW_EVENT = 3 << 62
PAYLOAD_OFFSET = 48 + 32 + 32  # The headers of the batch, of its event and of its fragment.
LOST, DESYNCHRONIZED, FAULT_DROP, FAULT_CORRUPT = 0, 4, 1, 2


def read_raw_payloads(oracle, data):
    """Yields the payload of each raw batch in the bytes of a .tve file."""
    index_offset = struct.unpack("<IQ", next(formats.read_frames(oracle, data))[1])[1]
    index = next(formats.read_frames(oracle, data, index_offset))[1]
    for first_event, _, offset, _ in formats.Decoder(index).read_list("QQQQ"):
        if first_event >= FIRST_RAW_EVENT:
            start = offset + PAYLOAD_OFFSET
            yield data[start:start + struct.unpack_from("<I", data, start - 28)[0]]


def decode_raw_payload(oracle, data):
    decoder, fragments = formats.Decoder(data), []
    while (start := decoder.offset) < len(data):
        checksum, size, event, time, run, source, _ = decoder.read_values("IIQqIHH")
        is_valid = checksum == oracle.compute_crc32c(data[start + 4:start + 32 + size])
        fragments.append(RawFragment(run, source, event, time, decoder.read_padded(size), is_valid))
    return fragments


def load_raw_batches(oracle, record, directory):
    """Sets `raw_batches` and `raw_locations`, which map a payload's hash to its fragments, and to
    the directories that have it."""
    record.raw_batches, record.raw_locations = {}, defaultdict(set)
    payloads = [
        (str(path.parents[2].relative_to(directory)), payload)
        for path in directory.glob("*/storage-*/events/run-*/*.tve")
        for payload in read_raw_payloads(oracle, path.read_bytes())
    ]
    payloads += [("tier0", path.read_bytes()) for path in directory.glob("tier0/*/raw/*/*.tvf")]
    for location, payload in payloads:
        payload_hash = oracle.compute_crc64(payload)
        record.raw_batches[payload_hash] = decode_raw_payload(oracle, payload)
        record.raw_locations[payload_hash].add(location)


def check_raw_copies(checker):
    """Each committed batch is on two nodes until it is pruned, and at the destination."""
    for _, batch in checker.ledger["raw_batch"]:
        locations = checker.record.raw_locations[batch.hash]
        node_count = sum(location.startswith("data/") for location in locations)
        checker.counts["raw_batches"] += 1
        is_pruned = batch.run in checker.pruned_runs or any(
            prune.run == batch.run
            and 0 <= (batch.first_event - FIRST_BLOCK_RAW_EVENT) >> 40 < prune.block_count
            for _, prune in checker.ledger["block_prune"]
        )
        if (
            (node_count < 2 and not is_pruned)
            or (checker.record.final_transfer and "tier0" not in locations)
            or len(checker.record.raw_batches.get(batch.hash, [])) != batch.fragment_count
        ):
            checker.add_violation("N3 raw_copies", f"{batch} is in {sorted(locations)}")


def index_raw_fragments(checker):
    """Returns the (run, event, source) of each committed raw fragment that equals the oracle's."""
    record, keys = checker.record, set()
    events = {(key[0], times[0]): key[1] for key, times in checker.triggers.items()}
    events |= {(r.run, r.time): r.event for r in record.hardware_rows if r.kind == "trigger"}
    for _, batch in checker.ledger["raw_batch"]:
        for fragment in record.raw_batches.get(batch.hash, []):
            key = (batch.run, events.get((batch.run, fragment.time)), batch.source)
            checker.counts["raw_fragments"] += 1
            if (fragment.run, fragment.source) == key[::2] and key[1] is not None and (
                (
                    fragment.has_valid_checksum
                    and fragment.payload == checker.oracle.generate_payload(*key)
                )
                or get_source_fault(checker, key) == FAULT_CORRUPT
            ):
                keys.add(key)
            else:
                checker.add_violation("N3 raw_bytes", f"{fragment[:4]} differs from the oracle")
    return keys


def get_source_fault(checker, key):
    return checker.oracle.get_fragment_fault(*key, checker.record.parameters["fault_modulus"])


def may_lose_buffer(checker, key, source, seen_ns):
    """Returns whether the readout was down or masked, or was killed before its run had stopped."""
    stop_ns = min(
        (
            status["received_ns"]
            for status in checker.record.statuses
            if (status["run"], status["state"] == "stopped") >= (key[0], True)
        ),
        default=float("inf"),
    )
    return (
        checker.is_masked(key, source)
        or checker.is_down(key, source)
        or any(seen_ns < time + 10**8 < stop_ns for time in checker.kill_times[f"readout:{source}"])
    )


def check_raw_fragments(checker):
    """A fragment that a readout has read is saved raw if it is beyond the run's count, or if its
    event lists the source as desynchronized, or a front end as lost."""
    raw_keys, record = index_raw_fragments(checker), checker.record
    has_front_ends = record.settings["fragments.plugin"].endswith("hardware_plugins.so")
    rows = {(r.run, r.event): r for r in checker.record.hardware_rows if r.kind == "trigger"}
    for source, processes in checker.record.source_processes.items():
        for key, (_, seen_ns) in (item for process in processes for item in process.items()):
            outcome = checker.outcomes.get(key)
            reason = outcome.missing.get(source) if outcome else None
            is_late = reason == LOST and has_front_ends and key in record.read_fragments[source]
            if key not in rows or (outcome and reason != DESYNCHRONIZED and not is_late):
                continue
            if is_late and get_source_fault(checker, (*key, source)) == FAULT_CORRUPT:
                continue
            if (source == DESYNCHRONIZED_SOURCE and rows[key].is_missed) or (
                get_source_fault(checker, (*key, source)) == FAULT_DROP
            ):
                continue
            case = "late" if is_late else "desynchronized" if outcome else "beyond_count"
            if (*key, source) in raw_keys:
                checker.counts[f"raw_{case}"] += 1
            elif may_lose_buffer(checker, key, source, seen_ns):
                checker.counts["raw_of_failed_readout"] += 1
            else:
                checker.add_violation(
                    f"N2 raw_{case}", f"{key}: source {source} is in no event and no raw batch"
                )
