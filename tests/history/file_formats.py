"""Reads the event files, ledger archives and trigger record of docs/internals/formats.md."""

import ctypes
import hashlib
import itertools
import json
import struct
import zlib

from plugin_records import DAMAGED_DIGEST, MISSING_DIGEST
from plugin_records import compute_event_digest, compute_fragment_digest

ISAL = ctypes.CDLL("libisal.so.2")
ISAL.crc32_iscsi.argtypes = [ctypes.c_char_p, ctypes.c_int, ctypes.c_uint32]
ISAL.crc32_iscsi.restype = ctypes.c_uint32
ISAL.crc64_ecma_refl.argtypes = [ctypes.c_uint64, ctypes.c_char_p, ctypes.c_uint64]
ISAL.crc64_ecma_refl.restype = ctypes.c_uint64

ENTRIES_PER_FILE = 1024

# A schema is a struct format character, "string", "digest", a list of one schema, a tuple of one
# optional schema, or a dict of fields.
INTERVAL = {"block": "I", "start_time": "q", "end_time": "q", "first_event": "Q", "end_event": "Q",
            "vetoed": "Q", "paused_time": "q",
            "dead_times": [{"role": "B", "index": "H", "duration": "q"}]}
UNCERTAINTY = {"uncertain_live_time": "q", "uncertain_events": "Q"}
CORRECTIONS = {"block": "I", "time": "q", "vetoed": "Q", "dead_time": "q", "skipped_time": "q",
               "paused_vetoed": "Q", "start_delay": "q", "start_paused_time": "q",
               "dispute": ({"start_time": "q", "plausible_end": "Q", "counter_lead": "Q"},),
               "type_dead_times": [{"type": "H", "duration": "q"}], "uncertain_vetoed": "Q"}
STREAM = {"name": "string", "flags": "B"}
KEPT_EVENT = {"index": "I", "flags": "H", "paths": "Q"}
MENU_PATH = {"name": "string", "prescale": "d", "streams": ["string"]}
MENU = {"library": "string", "digest": "digest", "parameters": "string", "name": "string",
        "version": "string", "paths": [MENU_PATH], "streams": [STREAM]}
MENU_ORIGIN = {"run": "I", "is_configured": "?", "settings_hash": "Q"}
PRESCALE_CHANGE = {"run": "I", "block": "I", "prescales": [{"path": "H", "prescale": "d"}]}
TRIGGER_PROGRESS = {"run": "I", **INTERVAL, **UNCERTAINTY, "ends_in_pause": "?", "ends_block": "?",
                    "flags": "B"}
STAGES = ["assignment", "build", "slot_wait", "selection", "storage", "report", "commit"]
OUTCOME = {"run": "I", "first_event": "Q", "event_count": "I", "filter": "H",
           "assignment_count": "H", "payload_bytes": "Q", "batch_id": "Q",
           "first_node": "H", "second_node": "H",
           "kept": [KEPT_EVENT],
           "missing": [{"source": "H", "reason": "B", "first_index": "I", "count": "I"}]}
LEDGER_RECORDS = [
    ("outcome", OUTCOME),
    ("run_start", {"run": "I", "first_event": "Q", "source_count": "H", "unix_time_ns": "q",
                   "duration": "q", "configuration": "string", "plugins": "string"}),
    ("run_state", {"run": "I", "state": "B"}),
    ("luminosity_block", {"run": "I", **INTERVAL}),
    ("source_change", {"run": "I", "source": "H", "kind": "B", "event": "Q"}),
    ("storage_change", {"node": "H", "up": "?", "incarnation": "Q"}),
    ("relocation", {"kept_node": "H", "old_node": "H", "new_node": "H",
                    "batches": [{"run": "I", "first_event": "Q", "batch_id": "Q"}]}),
    ("run_prune", {"run": "I"}),
    ("operator_action", {"run": "I", "unix_time_ns": "q", "request_id": "Q", "command": "string",
                         "user": "string", "comment": "string"}),
    ("filter_change", {"filter": "H", "draining": "?"}),
    ("trigger_reservation", {"run": "I", "incarnation": "Q", "issued_end": "Q",
                             "reserved_end": "Q"}),
    ("trigger_restart", {"run": "I", "is_record_lost": "?", "recorded_end": "Q", "known_end": "Q",
                         "possible_end": "Q"}),
    ("rejected_events", {"run": "I", "first_event": "Q", "payload_bytes": "Q",
                         "masked_sources": ["H"], "range_count": "I", "gap_bits": "B",
                         "filter_bits": "B", "packed_ranges": ["B"]}),
    ("block_prune", {"run": "I", "block_count": "I", "end_event": "Q", "drops_raw_data": "?"}),
    ("run_checkpoint", {"run": "I", "state": ["B"]}),
    ("run_retirement", {"run": "I"}),
    ("resync", {"run": "I", "counter_origin": ("Q",)}),
    ("notice", {"run": "I", "unix_time_ns": "q", "kind": "B", "severity": "B", "code": "string",
                "node": "string", "message": "string"}),
    ("menu", {**MENU_ORIGIN, "configured_run": "I", "absent_paths": [MENU_PATH], **MENU}),
    ("prescale_change", PRESCALE_CHANGE),
    ("prescale_start", {"run": "I", "first_event": "Q"}),
    ("path_counts", {"run": "I", "block": "I", "packed_counts": ["B"]}),
    ("trigger_progress", TRIGGER_PROGRESS),
    ("destination", {"id": "Q", "paths": ["string"], "first_run": "Q", "end_run": "Q"}),
    ("deletion_receipt", {"run": "I", "run_id": "string", "destinations": ["Q"], "first_block": "I",
                          "end_block": "I", "event_count": "Q", "size_bytes": "Q"}),
    ("transfer_progress", {"run": "I", "block_count": "I"}),
    ("source_failure", {"run": "I", "source": "H", "response": "B", "cause": "B"}),
    ("conditions", {"run": "I", "block": "I", "filter": "H", "version": "string"}),
    ("ledger_identity", {"id": "Q"}),
    ("menu_generation", {"run": "I", "generation": "Q",
                         "baselines": [{"role": "B", "index": "H", "hash": "Q"}]}),
    ("event_loss", {"run": "I", "blocks": [{"first": "Q", "end": "Q"}]}),
    ("state_change_time", {"run": "I", "change_sequence": "Q", "run_time": "q"}),
    ("node_mounts", {"role": "B", "index": "H", "mount_points": ["string"]}),
    ("prescale_delay", {"run": "I", "block": "I"}),
    ("pending_edit", {"file_id": "Q", "baselines": [{"role": "B", "index": "H", "hash": "Q"}],
                      "prescales": PRESCALE_CHANGE["prescales"]}),
    ("state_change_age", {"run": "I", "start_age": "q"}),
    ("unknown_type_count", {"run": "I", "block": "I", "event_count": "Q"}),
    ("event_recovery", {"run": "I", "blocks": [{"first": "Q", "end": "Q"}]}),
    ("storage_retirement", {"node": "H"}),
    ("prescale_request", {"run": "I", "request_id": "Q",
                          "prescales": PRESCALE_CHANGE["prescales"]}),
    ("node_disk", {"role": "B", "index": "H", "disk_id": "Q"}),
    ("raw_batch", {"run": "I", "source": "H", "fragment_count": "I", "size": "I", "hash": "Q",
                   "first_event": "Q", "batch_id": "Q", "first_node": "H", "second_node": "H"}),
    ("event_timings", {"run": "I", "overheads": [{"upper_bound_us": "I", "event_count": "I"}],
                       "late_events": [{"event": "Q", **dict.fromkeys(STAGES, "I"),
                                        "last_source": "H"}]}),
    ("kept_events", OUTCOME),
    ("version_change", {"version": "H"}),
    ("node_restart", {"id": "Q", "remaining_nodes": [{"role": "B", "index": "H"}],
                      "has_trial_readout": "?", "error": "string"}),
]
FIRST_RAW_EVENT = 2**63
TRIGGER_CHUNK = {"run": "I", **INTERVAL, "time_offsets": ["I"], "ends_block": "?", "ends_run": "?"}
TRIGGER_CHUNK_2 = {**TRIGGER_CHUNK, "types": ["H"], "replaces_damage": "?"}
TRIGGER_CHUNKS = {1: TRIGGER_CHUNK, 2: TRIGGER_CHUNK_2, 3: {**TRIGGER_CHUNK_2, **UNCERTAINTY},
                  4: {**TRIGGER_CHUNK_2, **UNCERTAINTY, "corrections": CORRECTIONS}}
TRIGGER_CHUNKS[5] = {**TRIGGER_CHUNKS[4], "record_id": "Q", "previous_checksum": "Q",
                     "uncounted_time": "q"}
LATEST_VERSIONS = {b"TLVT": 5, b"TLVX": 3}
SOURCE_COUNTS = [{"source": "H", "event_count": "Q"}]
BLOCK_COUNTS = {**INTERVAL, "accepted": "Q", "rejected": "Q"}
STREAM_HEADER = {"stream": "string", **dict(LEDGER_RECORDS)["run_start"], **MENU,
                 "changes": [PRESCALE_CHANGE], "change_starts": ["Q"],
                 "block": BLOCK_COUNTS,
                 "quality": ({"selection_errors": "Q", **UNCERTAINTY, "masked": SOURCE_COUNTS,
                              "has_progress": "?", "conditions_versions": ["string"]},)}
STREAM_HEADERS = {2: STREAM_HEADER, 3: {
    **STREAM_HEADER, "vetoes": {"block": "I", "paused_vetoed": "Q", "uncertain_vetoed": "Q",
                                "type_dead_times": CORRECTIONS["type_dead_times"]},
    "reference": ({"block": STREAM_HEADER["block"], "quality": STREAM_HEADER["quality"],
                   "outages": SOURCE_COUNTS},)}}
EVENT_CONTEXT = {"block": "I", "trigger_type": "H", "conditions_version": "string"}
STREAM_EVENT = {"event": "Q", "trigger_time": ("q",), "selected": "?", "selection_error": "?",
                "paths": ["H"], "missing": ["H"], "fragment_count": "H",
                "products": [{"name": "string", "size": "I"}], "context": (EVENT_CONTEXT,)}
STREAM_INDEX = {"entries": [{"event": "Q", "end_offset": "Q", "checksum": "I"}], "lost": ["Q"]}
SEGMENT_INDEX = [{"first_event": "Q", "batch_id": "Q", "offset": "Q", "size": "Q"}]


class FormatError(Exception):
    """The bytes contradict docs/internals/formats.md."""


def require(condition, message):
    if not condition:
        raise FormatError(message)


def compute_crc32c(data):
    return ISAL.crc32_iscsi(data, len(data), 0xFFFFFFFF) ^ 0xFFFFFFFF


def compute_crc64(data, previous=0):
    return ISAL.crc64_ecma_refl(previous, data, len(data))


class Decoder:
    def __init__(self, data):
        self.data = data
        self.offset = 0

    def read_value(self, schema):
        if schema is TRIGGER_PROGRESS:
            progress = self.read_value(dict(schema))
            flags = progress.pop("flags")
            require(flags < 16, f"flags={flags}")
            return {**progress, "ends_run": bool(flags & 1),
                    "corrections": self.read_value(CORRECTIONS) if flags & 2 else None,
                    "checksum": self.read_value("Q") if flags & 4 else None,
                    "uncounted_time": self.read_value("q") if flags & 8 else 0}
        if schema is STREAM:
            name, flags = self.read_value(dict(schema)).values()
            require(flags < 16, f"flags={flags}")
            return {"name": name, "sources": self.read_value(["H"]) if flags & 1 else None,
                    "products": self.read_value(["string"]) if flags & 2 else None,
                    "is_reduced": bool(flags & 4),
                    "zstd_level": self.read_value("B") if flags & 8 else 0}
        if schema is KEPT_EVENT:
            event = self.read_value(dict(schema))
            return {**event, "flags": event["flags"] & ~0x6000,
                    **self.read_value({"record_size": "I"} if event["flags"] & 4 else {}),
                    **self.read_value({"filter": "H"} if event["flags"] & 0x4000 else {}),
                    **self.read_value({"whole_size": "I"} if event["flags"] & 0x2000 else {})}
        if schema is BLOCK_COUNTS:
            block = self.read_value(dict(schema))
            has_records, block["rejected"] = divmod(block["rejected"], 2**63)
            block["reduced"] = self.read_value("Q") if has_records else 0
            return block | self.read_value(
                {"incomplete": "Q", "missing": SOURCE_COUNTS, "packed_counts": ["B"]})
        if isinstance(schema, dict):
            return {name: self.read_value(field) for name, field in schema.items()}
        if isinstance(schema, list):
            return [self.read_value(schema[0]) for _ in range(self.read_value("I"))]
        if isinstance(schema, tuple):
            return self.read_value(schema[0]) if self.read_value("?") else None
        if schema == "digest":
            return self.read_value("32s").hex()
        if schema == "string":
            return self.read_value(f"{self.read_value('I')}s").decode()
        value, = struct.unpack_from("<" + schema, self.data, self.offset)
        self.offset += struct.calcsize("<" + schema)
        return value

    def read_last_value(self, schema):
        value = self.read_value(schema)
        require(self.offset == len(self.data), f"{len(self.data) - self.offset} trailing bytes")
        return value


def read_record(data, offset, expected_magic):
    """Returns the body, end offset and version of the record at `offset`; None if it is torn."""
    if offset + 14 > len(data):
        return None
    checksum, magic, version, size = struct.unpack_from("<I4sHI", data, offset)
    end = offset + 14 + size
    if end > len(data) or compute_crc32c(data[offset + 4:end]) != checksum:
        return None
    require(magic == expected_magic and 1 <= version <= LATEST_VERSIONS.get(magic, 1),
            f"magic={magic} version={version}")
    return data[offset + 14:end], end, version


def read_bodies(data, offset, magic, may_be_torn):
    while record := read_record(data, offset, magic):
        body, offset, version = record
        yield body, version
    if not may_be_torn and offset < len(data):
        end = offset + 14 + int.from_bytes(data[offset + 10:offset + 14], "little")
        require(end <= len(data), f"the file ends inside a record, at size={len(data)}")
        raise FormatError(f"invalid record at offset={offset}")


def unpack_rejected_ranges(record):
    """Returns the ranges in the bit string of a RejectedEvents record."""
    bits = (byte >> index & 1 for byte in record["packed_ranges"] for index in range(8))

    def read_bits(count):
        values = list(itertools.islice(bits, count))
        require(len(values) == count, "packed_ranges ends inside a range")
        return sum(value << index for index, value in enumerate(values))

    def read_gamma():
        exponent = next(count for count in itertools.count() if read_bits(1))
        return 2**exponent + read_bits(exponent)

    ranges = []
    end = record["first_event"]
    for _ in range(record["range_count"]):
        first = end + (read_gamma() - 1 << record["gap_bits"]) + read_bits(record["gap_bits"])
        end = first + read_gamma()
        ranges.append({"first_event": first, "event_count": end - first,
                       "filter": read_bits(record["filter_bits"]),
                       "assignment_count": read_gamma()})
    return ranges


def unpack_path_counts(record):
    """Yields the path, and its counts before and after the prescale, from a PathCounts record."""
    numbers = []
    value = shift = 0
    packed = bytes(record["packed_counts"])
    for byte in zlib.decompress(packed[2:], -15) if packed.startswith(b"\xff\x7f") else packed:
        value, shift = value | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            numbers.append(value)
            value = shift = 0
    path = -1
    for skipped_count, fired, kept in zip(*[iter(numbers)] * 3, strict=True):
        path += skipped_count + 1
        yield path, fired, kept


def decode_entry(body):
    decoder = Decoder(body)
    entry = decoder.read_value(
        {"version": "H", "previous": "Q", "previous_hash": "Q", "epoch": "Q", "manager": "H"})
    entry["previous_commit_time"] = decoder.read_value("q") if decoder.read_value("?") else None
    entry["records"] = []
    for _ in range(decoder.read_value("I")):
        name, schema = LEDGER_RECORDS[decoder.read_value("B")]
        if name == "menu" and entry["version"] < 7:
            schema = MENU_ORIGIN | MENU
        entry["records"].append({"type": name, **decoder.read_value(schema)})
    decoder.read_last_value({})
    return entry


def read_ledger(directory):
    """Yields the entries of the archive in `directory`, each with its chain `hash`."""
    position = (0, 0)
    paths = sorted(directory.glob("[0-9]*/[0-9]*.tvl"))
    for path in paths:
        data = path.read_bytes()
        header = read_record(data, 0, b"TLVH")
        if header is None and path == paths[-1]:
            return
        require(header, f"{path}: invalid summary")
        require(struct.unpack_from("<QQ", header[0]) == position
                and position[0] == int(path.stem) * ENTRIES_PER_FILE,
                f"{path}: the summary does not follow position={position}")
        for body, _ in read_bodies(data, header[1], b"TLVL", may_be_torn=path == paths[-1]):
            entry = decode_entry(body)
            require((entry.pop("previous"), entry.pop("previous_hash")) == position,
                    f"{path}: the hash chain breaks after position={position}")
            position = (position[0] + 1, compute_crc64(body))
            yield {**entry, "hash": position[1]}


def read_trigger_chunks(path, may_be_torn):
    """Each chunk has the `checksum` of the file up to its end."""
    data = path.read_bytes()
    offset = checksum = 0
    for body, version in read_bodies(data, 0, b"TLVT", may_be_torn):
        start, offset = offset, offset + 14 + len(body)
        checksum = compute_crc64(data[start:offset], checksum)
        yield {**Decoder(body).read_last_value(TRIGGER_CHUNKS[version]), "checksum": checksum}


def read_fragments(data, offset, run, event, fragment_count, source_count):
    """Returns the summary of the fragments of one event, and their end offset."""
    digests = {}
    times = set()
    for _ in range(fragment_count):
        checksum, payload_size, stamp_event, time, stamp_run, source, fragment_flags = (
            struct.unpack_from("<IIQqIHH", data, offset))
        payload_end = offset + 32 + payload_size
        where = f"event={event} source={source}"
        require(checksum == compute_crc32c(data[offset + 4:payload_end]), f"{where}: bad checksum")
        require((stamp_run, stamp_event, fragment_flags) == (run, event, 0), f"{where}: bad stamp")
        require(next(reversed(digests), -1) < source < source_count, f"{where}: out of order")
        digests[source] = compute_fragment_digest(data[offset + 32:payload_end])
        times.add(time)
        offset = payload_end + -payload_size % 8
        require(not any(data[payload_end:offset]), f"{where}: nonzero padding")
    require(len(times) <= 1, f"event={event} has times={times}")
    sources = range(source_count)
    return {"event": event, "missing": [source for source in sources if source not in digests],
            "time": max(times, default=None),
            "damaged": [source for source in digests if digests[source] == DAMAGED_DIGEST],
            "digest": compute_event_digest(
                (digests.get(source, MISSING_DIGEST) for source in sources), max(times, default=0))
            }, offset


def read_trailer(data, offset, event):
    """Returns the context, time and end offset of a trailer that has no paths or products."""
    checksum, path_count, context_size, trailer_event = struct.unpack_from("<IHHQ", data, offset)
    context_end = offset + 16 + context_size
    end = context_end + -context_size % 8
    require((checksum, path_count, trailer_event)
            == (compute_crc32c(data[offset + 4:end]), 0, event), f"event={event}: bad trailer")
    decoder = Decoder(data[offset + 16:context_end])
    context = decoder.read_value(EVENT_CONTEXT)
    return context, decoder.read_last_value("q") if decoder.offset < context_size else None, end


def read_event(data, offset, run, source_count):
    """Returns the summary of the event at `offset`, and its end offset."""
    checksum, flags, fragment_count, event, size, paths = struct.unpack_from(
        "<IHHQQQ", data, offset)
    require(checksum == compute_crc32c(data[offset + 4:offset + 32]), "bad event checksum")
    summary, end = read_fragments(data, offset + 32, run, event, fragment_count, source_count)
    context, time, end = read_trailer(data, end, event)
    require(end == offset + size, f"event={event} has a wrong size={size}")
    return {**summary, "flags": flags, "paths": paths, "context": context, "size": size,
            "time": summary["time"] if fragment_count else time}, end


def read_batch(data):
    (checksum, magic, version, source_count, run, batch_id, size, first_event, event_count,
     stored_count) = struct.unpack_from("<I4sHHIQQQII", data)
    require((checksum, magic, version, size) == (compute_crc32c(data[4:48]), b"TLVB", 4, len(data)),
            f"bad batch header, first_event={first_event}")
    events = []
    offset = 48
    if first_event >= FIRST_RAW_EVENT:
        _, offset = read_fragments(data, offset + 32, run, first_event, 1, source_count)
    for _ in range(stored_count if first_event < FIRST_RAW_EVENT else 0):
        event, offset = read_event(data, offset, run, source_count)
        events.append(event)
    require(offset == size, f"batch first_event={first_event} has trailing bytes")
    return {"run": run, "first_event": first_event, "batch_id": batch_id,
            "event_count": event_count, "events": events,
            "hash": hashlib.sha256(data).hexdigest()[:12]}


def read_segment(path):
    """Yields the batches of one event file, and verifies all its other bytes."""
    data = path.read_bytes()
    header = read_record(data, 0, b"TLVS")
    require(header, "invalid segment header")
    run, index_offset = struct.unpack("<IQ", header[0])
    index = read_record(data, index_offset, b"TLVI")
    require(index and index[1] == len(data), "the index is invalid or does not end the file")
    require(path.parent.name == f"run-{run:06}", f"the file has run={run}")
    lowest, highest = map(int, path.name.split("-")[:2])
    end = header[1]
    for row in Decoder(index[0]).read_last_value(SEGMENT_INDEX):
        offset = row["offset"]
        require(offset % 4096 == 0 and data.count(0, end, offset) == offset - end,
                f"misaligned batch or nonzero gap before offset={offset}")
        end = offset + row["size"]
        batch = read_batch(data[offset:end])
        require((batch["run"], batch["first_event"], batch["batch_id"])
                == (run, row["first_event"], row["batch_id"])
                and lowest <= row["first_event"] <= highest, f"index row={row} is wrong")
        yield batch
    require(data.count(0, end, index_offset) == index_offset - end, "nonzero gap before the index")


def read_stream_file(data):
    """Yields the events of one file of `talvik transfer`."""
    header = read_record(data, 0, b"TLVX")
    trailer = read_record(data, len(data) - 22, b"TLVZ")
    require(header and trailer, "invalid header or trailer")
    index_offset = int.from_bytes(trailer[0], "little")
    index = read_record(data, index_offset, b"TLVY")
    require(index, "invalid index")
    start = Decoder(header[0]).read_last_value(STREAM_HEADERS[header[2]])
    kept_sources = {row["name"]: row["sources"] for row in start["streams"]}.get(start["stream"])
    decoder = Decoder(data)
    decoder.offset = header[1] + -header[1] % 8
    for entry in Decoder(index[0]).read_last_value(STREAM_INDEX)["entries"]:
        event = decoder.read_value(STREAM_EVENT)
        summary, decoder.offset = read_fragments(
            data, decoder.offset + -decoder.offset % 8, start["run"], event["event"],
            event["fragment_count"], start["source_count"])
        sources = range(start["source_count"])
        dropped = set() if kept_sources is None else set(sources) - set(kept_sources)
        require((event["event"], decoder.offset, sorted({*event["missing"], *dropped}))
                == (entry["event"], entry["end_offset"], summary["missing"]), f"wrong {entry}")
        yield {**summary, "run": start["run"], "stream": start["stream"],
               "context": event["context"], "time": event["trigger_time"],
               "flags": bool(event["missing"]) | event["selection_error"] << 1,
               "paths": sum(1 << path for path in event["paths"])}
    require(decoder.offset == index_offset, "bytes follow the last event")


def read_transferred_block(manifest_path):
    """Yields the events of the files that the manifest of one luminosity block lists."""
    manifest = json.loads(manifest_path.read_text())
    for file in manifest["files"]:
        data = (manifest_path.parents[1] / file["path"]).read_bytes()
        events = list(read_stream_file(data))
        require((len(data), compute_crc32c(data), len(events))
                == (file["size"], file["crc32c"], file["event_count"]), f"wrong file={file}")
        yield from ({**event, "block": manifest["luminosity_block"]} for event in events)


def read_stream_headers(manifest_path):
    """Yields what each file in the manifest says of its luminosity block."""
    for file in json.loads(manifest_path.read_text())["files"]:
        record = read_record((manifest_path.parents[1] / file["path"]).read_bytes(), 0, b"TLVX")
        header = record and Decoder(record[0]).read_last_value(STREAM_HEADERS[record[2]])
        require(header and header["quality"], f"file={file} has no header with a quality")
        yield {name: header.get(name)
               for name in ("stream", "run", "paths", "changes", "block", "quality", "vetoes")}


def read_logged_request_ids(path):
    """Returns the request id of each command of the user "history" in an etcd write-ahead log."""
    data = path.read_bytes()
    user = struct.pack("<I", 7) + b"history"
    request_ids = []
    end = data.find(user)
    while end >= 0:
        # An operator action has the request id, then the description, then the user.
        request_ids += [struct.unpack_from("<Q", data, end - size - 12)[0]
                        for size in range(1, min(256, end - 12))
                        if struct.unpack_from("<I", data, end - size - 4)[0] == size]
        end = data.find(user, end + 1)
    return request_ids
