"""Reads the records of recording_plugins.cpp, and mirrors its digests."""

import struct
import zlib

RECORD = struct.Struct("<BBHIQqQqIHH")
START, TRIGGER, FRAGMENT, VERDICT = range(4)
RESULT_ERROR = 4  # Higher results are a crash and a hang.
NO_SOURCE = 0xFFFF
MISSING_DIGEST, EMPTY_DIGEST, DAMAGED_DIGEST = range(3)
MULTIPLIER = 0x9E3779B97F4A7C15
MASK = 2**64 - 1
MIN_PAYLOAD_SIZE = 16
FORWARD_TYPE, CALIBRATION_TYPE, UNKNOWN_TYPE = 1, 2, 65535
CALIBRATION_SIZE_FACTOR = 16
NO_CONDITIONS, OWN_CONDITIONS = 0, 1


def mix_bits(value):
    value &= MASK
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
    return value ^ value >> 31


def compute_token(key, run, event):
    return mix_bits(key + run * MULTIPLIER + event)


def compute_size(token, mean_size, trigger_type):
    if token % 64 == 0:
        return 0
    factor = CALIBRATION_SIZE_FACTOR if trigger_type == CALIBRATION_TYPE else 1
    return factor * (MIN_PAYLOAD_SIZE + (token >> 8) % (2 * (mean_size - MIN_PAYLOAD_SIZE)))


def is_dropped(token, drop_modulus):
    return drop_modulus != 0 and (token >> 32) % drop_modulus == 0


def compute_fragment_digest(payload):
    if not payload:
        return EMPTY_DIGEST
    checksum = int.from_bytes(payload[-4:], "little")
    if len(payload) < MIN_PAYLOAD_SIZE or zlib.crc32(payload[:-4]) != checksum:
        return DAMAGED_DIGEST
    return int.from_bytes(payload[:8], "little")


def shorten_digest(digest, trigger_time):
    """Returns the 32 bits that a summary keeps of an event digest and its trigger time."""
    return ((digest + trigger_time) * MULTIPLIER & MASK) >> 32


def compute_event_digest(fragment_digests, trigger_time):
    digest = 0
    for fragment_digest in fragment_digests:
        digest = (digest + fragment_digest) * MULTIPLIER & MASK
    return shorten_digest(digest, trigger_time)


def hash_trigger(event, trigger_time, trigger_type):
    return compute_token(trigger_time, trigger_type << 40, event * MULTIPLIER)


def read_records(path):
    """Iterates over the whole records of `path`; a kill can tear the last one."""
    data = path.read_bytes()
    return RECORD.iter_unpack(data[:len(data) - len(data) % RECORD.size])


def extend_ranges(ranges, run, event):
    """Adds `event` to the last of `ranges`, or to a new range, and returns that range."""
    if not ranges or (ranges[-1]["run"], ranges[-1]["end"]) != (run, event):
        ranges.append({"run": run, "first": event})
    ranges[-1]["end"] = event + 1
    return ranges[-1]


def summarize_source(path):
    """Returns one readout incarnation. Its key and event ranges determine every digest."""
    incarnation = None
    for kind, _, source, run, event, time, digest, unix_time, _, type_id, _ in read_records(path):
        if kind == START:
            incarnation = {"source": source, "key": digest, "mean_size": event,
                           "drop_modulus": time, "start_unix_ns": unix_time,
                           "triggers": [], "fragments": [], "buffered_end": None}
        elif kind == TRIGGER:
            # The readout has stored the fragments of its earlier calls.
            if fragments := incarnation["fragments"]:
                incarnation["buffered_end"] = [fragments[-1]["run"], fragments[-1]["end"]]
            seen = extend_ranges(incarnation["triggers"], run, event)
            seen["time_hash"] = (seen.get("time_hash", 0)
                                 + hash_trigger(event, time, type_id)) & MASK
            seen.setdefault("origin_unix_ns", unix_time - time)
            seen["origin_unix_ns"] = min(seen["origin_unix_ns"], unix_time - time)
        elif digest == compute_token(incarnation["key"], run, event):
            extend_ranges(incarnation["fragments"], run, event)
        else:
            raise ValueError(f"{path}: the token of run={run} event={event} is wrong")
    return incarnation


def collect_trigger_times(paths):
    """Returns rows of run, event, time and type for the triggers that any source saw."""
    return sorted({(run, event, time, trigger_type) for path in paths
                   for kind, _, _, run, event, time, *_, trigger_type, _ in read_records(path)
                   if kind == TRIGGER})


def collect_observed_latencies(source_paths, selection_paths):
    """Returns rows of run, event, filter, and nanoseconds from its trigger to its first verdict."""
    arrival_times = {}
    for path in source_paths if selection_paths else ():
        for kind, _, _, run, event, _, _, unix_time, *_ in read_records(path):
            if kind == TRIGGER:
                arrival_times[run, event] = min(arrival_times.get((run, event), MASK), unix_time)
    latencies = {}
    for path in selection_paths:
        for kind, _, source, run, event, _, _, unix_time, *_ in read_records(path):
            if kind == START:
                filter_index = source
            elif (run, event) in arrival_times:
                key = (run, event, filter_index)
                latencies[key] = min(latencies.get(key, MASK), unix_time - arrival_times[key[:2]])
    return [(*key, latency) for key, latency in latencies.items()]


def summarize_selection(path):
    """Returns rows of run, event, filter, event digest, result, damaged source, modulus,
    luminosity block, trigger type and conditions.
    """
    rows = []
    filter_index = accept_modulus = None
    for kind, result, source, run, event, time, digest, _, *context in read_records(path):
        if kind == START:
            filter_index, accept_modulus = source, event
        else:
            rows.append([run, event, filter_index, shorten_digest(digest, time), result, source,
                         accept_modulus, *context])
    return rows
