"""Parsers for ledger, event, trigger and stream files, written from docs/internals/formats.md."""

import ctypes
import itertools
import struct
import zlib
from types import SimpleNamespace

MAX_PAYLOAD_SIZE = 2400


class FormatError(Exception):
    """A stored file contradicts docs/internals/formats.md."""


class Oracle:
    """Regenerates payloads and digests through the harness's own plug-in library."""

    def __init__(self, library_path, seed):
        self.library = ctypes.CDLL(str(library_path))
        self.seed = seed
        self.buffer = ctypes.create_string_buffer(MAX_PAYLOAD_SIZE)
        word, pointer = ctypes.c_uint64, ctypes.c_char_p
        for name, argument_types in {
            "generate_payload": [word] * 4 + [pointer],
            "compute_event_digest": [word] * 5,
            "get_fragment_fault": [word] * 5,
            "compute_crc": [pointer] + [word] * 3,
        }.items():
            function = getattr(self.library, name)
            function.argtypes, function.restype = argument_types, word

    def generate_payload(self, run, event, source):
        size = self.library.generate_payload(self.seed, run, event, source, self.buffer)
        return self.buffer[:size]

    def compute_event_digest(self, run, event, source_count, absent_mask):
        return self.library.compute_event_digest(self.seed, run, event, source_count, absent_mask)

    def get_fragment_fault(self, run, event, source, fault_modulus):
        return self.library.get_fragment_fault(self.seed, run, event, source, fault_modulus)

    def compute_crc32c(self, data):
        return self.library.compute_crc(data, len(data), 0x82F63B78, 2**32 - 1)

    def compute_crc64(self, data):
        return self.library.compute_crc(data, len(data), 0xC96C5795D7870F42, 2**64 - 1)


class Decoder:
    def __init__(self, data, offset=0):
        self.data, self.offset = data, offset

    def read_values(self, layout):
        values = struct.unpack_from("<" + layout, self.data, self.offset)
        self.offset += struct.calcsize("<" + layout)
        return values

    def read_fields(self, layout, names):
        return SimpleNamespace(**dict(zip(names.split(), self.read_values(layout), strict=True)))

    def read_list(self, layout):
        return [self.read_values(layout) for _ in range(self.read_values("I")[0])]

    def read_bytes(self):
        return self.read_values(f"{self.read_values('I')[0]}s")[0]

    def read_string(self):
        return self.read_bytes().decode()

    def read_integers(self, layout):
        return [value for (value,) in self.read_list(layout)]

    def read_items(self, read_item):
        return [read_item() for _ in range(self.read_values("I")[0])]

    def read_optional(self, read_item):
        return read_item() if self.read_values("?")[0] else None

    def read_padded(self, size):
        return self.read_values(f"{size}s{-size % 8}x")[0]


class BitReader:
    def __init__(self, data):
        self.value = int.from_bytes(data, "little")

    def read_bits(self, count):
        result, self.value = self.value & (1 << count) - 1, self.value >> count
        return result

    def read_gamma(self):
        if not self.value:
            raise FormatError("packed_ranges ends inside a gamma code")
        zero_count = (self.value & -self.value).bit_length() - 1
        self.read_bits(zero_count + 1)
        return (1 << zero_count) + self.read_bits(zero_count)


INTERVAL_LAYOUT = ("IqqQQQq", "index start end first_event end_event vetoed paused")
START_LAYOUT = ("IQHqq", "run first_event source_count unix_ns duration")
OUTCOME_LAYOUT = (
    "IQIHHQQ", "run first_event event_count filter assignments payload_bytes batch_id"
)
RECORD_LAYOUTS = [
    ("outcome", *OUTCOME_LAYOUT),
    ("start", *START_LAYOUT),
    ("state", "IB", "run state"),
    ("luminosity", "I" + INTERVAL_LAYOUT[0], "run " + INTERVAL_LAYOUT[1]),
    ("source", "IHBQ", "run source change event"),
    ("storage", "H?Q", "node up incarnation"),
    ("relocation", "HHH", "kept_node old_node new_node"),
    ("prune", "I", "run"),
    ("action", "IqQ", "run unix_ns request_id"),
    ("filter", "H?", "filter draining"),
    ("reservation", "IQQQ", "run incarnation issued_end reserved_end"),
    ("restart", "I?QQQ", "run record_lost recorded_end known_end possible_end"),
    ("rejections", "IQQ", "run first_event payload_bytes"),
    ("block_prune", "IIQ?", "run block_count end_event drops_raw_data"),
    ("checkpoint", "I", "run"),
    ("retirement", "I", "run"),
    ("resync", "I", "run"),
    ("notice", "IqBB", "run unix_ns notice_kind severity"),
    ("menu", "I?QI", "run is_configured settings_hash configured_run"),
    ("prescale_change", "II", "run luminosity_block"),
    ("prescale_start", "IQ", "run first_event"),
    ("path_counts", "II", "run luminosity_block"),
    ("progress", "I" + INTERVAL_LAYOUT[0], "run " + INTERVAL_LAYOUT[1]),
    ("destination", "Q", "id"),
    ("receipt", "I", "run"),
    ("transfer_progress", "II", "run block_count"),
    ("source_failure", "IHBB", "run source response cause"),
    ("conditions", "IIH", "run luminosity_block filter"),
    ("identity", "Q", "id"),
    ("menu_generation", "IQ", "run generation"),
    ("event_loss", "I", "run"),
    ("state_change_time", "IQq", "run change_sequence run_time"),
    ("node_mounts", "BH", "role index"),
    ("prescale_delay", "II", "run luminosity_block"),
    ("pending_edit", "Q", "file_id"),
    ("state_change_age", "Iq", "run start_age"),
    ("unknown_type_count", "IIQ", "run luminosity_block event_count"),
    ("event_recovery", "I", "run"),
    ("storage_retirement", "H", "node"),
    ("prescale_request", "IQ", "run request_id"),
    ("node_disk", "BHQ", "role index disk_id"),
    (
        "raw_batch",
        "IHIIQQQHH",
        "run source fragment_count size hash first_event batch_id first_node second_node",
    ),
    ("event_timings", "I", "run"),
    ("kept_events", *OUTCOME_LAYOUT),
    ("version_change", "H", "version"),
    ("node_restart", "Q", "id"),
]


def encode_path_mask(paths):
    return sum(1 << path for path in paths)


def decode_kept_event(decoder, filters):
    """Adds the filter of the event to `filters`, by index, if it has its own."""
    index, flags, paths = decoder.read_values("IHQ")
    if flags & 0x8000:
        paths |= encode_path_mask(decoder.read_integers("H"))
    if flags & 4:
        decoder.read_values("I")
    if flags & 0x4000:
        filters[index] = decoder.read_values("H")[0]
    if flags & 0x2000:
        decoder.read_values("I")
    return index, (flags & 0x1FFF, paths)


def decode_rejected_ranges(decoder, record):
    """Returns one outcome record without kept events for each range of a RejectedEvents."""
    masked_sources = decoder.read_integers("H")
    range_count, gap_bits, filter_bits = decoder.read_values("IBB")
    reader, event, outcomes = BitReader(decoder.read_bytes()), record.first_event, []
    for _ in range(range_count):
        event += (reader.read_gamma() - 1 << gap_bits) + reader.read_bits(gap_bits)
        count, filter_index = reader.read_gamma(), reader.read_bits(filter_bits)
        outcomes.append(
            SimpleNamespace(
                kind="outcome",
                run=record.run,
                first_event=event,
                event_count=count,
                filter=filter_index,
                assignments=reader.read_gamma(),
                payload_bytes=0,
                batch_key=(record.run, event, 0),
                nodes=(0, 0),
                kept={},
                missing=[(source, 3, 0, count) for source in masked_sources],
            )
        )
        event += count
    return outcomes


def split_kept_events(record):
    """Returns one outcome record for each event of a KeptEvents."""
    return [
        SimpleNamespace(**vars(record) | {
            "kind": "outcome", "first_event": record.first_event + index, "event_count": 1,
            "filter": record.filters.get(index, record.filter),
            "kept": {0: kept}, "missing": [(*row[:2], 0, 1) for row in record.missing],
        })
        for index, kept in record.kept.items()
    ]


def decode_path_counts(data):
    """Maps a path to its event counts (before the prescale, after the prescale)."""
    numbers, value, shift = [], 0, 0
    for byte in zlib.decompress(data[2:], -15) if data.startswith(b"\xff\x7f") else data:
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            numbers.append(value)
            value = shift = 0
    counts, path = {}, -1
    for index in range(0, len(numbers), 3):
        path += numbers[index] + 1
        counts[path] = tuple(numbers[index + 1:index + 3])
    return counts


def decode_prescale(decoder):
    """Decodes a path of a MenuRecord."""
    decoder.read_string()
    (prescale,) = decoder.read_values("d")
    decoder.read_items(decoder.read_string)
    return prescale


def decode_menu(decoder):
    """Decodes a MenuRecord from `library` on, and returns the prescale of each path."""

    def read_stream():
        decoder.read_string()
        (flags,) = decoder.read_values("B")
        if flags & 1:
            decoder.read_integers("H")
        if flags & 2:
            decoder.read_items(decoder.read_string)
        if flags & 8:
            decoder.read_values("B")

    decoder.read_string()
    decoder.read_values("32s")
    for _ in range(3):
        decoder.read_string()
    prescales = decoder.read_items(lambda: decode_prescale(decoder))
    decoder.read_items(read_stream)
    return prescales


def decode_ledger_records(decoder):
    """Decodes one record. The result also has the parts of a set of events, as outcomes."""
    kind, layout, names = RECORD_LAYOUTS[decoder.read_values("B")[0]]
    record = decoder.read_fields(layout, names)
    record.kind = kind
    if kind in ("outcome", "kept_events"):
        record.batch_key = (record.run, record.first_event, record.batch_id)
        record.nodes = decoder.read_values("HH")
        record.filters = {}
        record.kept = dict(decoder.read_items(lambda: decode_kept_event(decoder, record.filters)))
        record.missing = decoder.read_list("HBII")
        if kind == "kept_events":
            return [record, *split_kept_events(record)]
    elif kind == "start":
        record.configuration, record.plugins = decoder.read_string(), decoder.read_string()
    elif kind == "luminosity":
        record.dead_times = decoder.read_list("BHq")
    elif kind == "relocation":
        record.batches = decoder.read_list("IQQ")
    elif kind == "action":
        record.command, record.user, record.comment = (decoder.read_string() for _ in range(3))
    elif kind == "rejections":
        return [record, *decode_rejected_ranges(decoder, record)]
    elif kind == "node_restart":
        record.remaining_nodes = decoder.read_list("BH")
        record.has_trial_readout, record.error = decoder.read_values("?")[0], decoder.read_string()
    elif kind == "checkpoint":
        decoder.read_bytes()
    elif kind == "resync":
        record.origin = decoder.read_optional(lambda: decoder.read_values("Q")[0])
    elif kind == "notice":
        record.code, record.node, record.message = (decoder.read_string() for _ in range(3))
    elif kind == "menu":
        record.absent_prescales = decoder.read_items(lambda: decode_prescale(decoder))
        record.prescales = decode_menu(decoder)
    elif kind in ("prescale_change", "prescale_request"):
        record.prescales = dict(decoder.read_list("Hd"))
    elif kind == "path_counts":
        record.counts = decode_path_counts(decoder.read_bytes())
    elif kind == "progress":
        record.dead_times = decoder.read_list("BHq")
        record.uncertain_time, record.uncertain_events = decoder.read_values("qQ")
        record.count_flags, record.uncertain_events = divmod(record.uncertain_events, 1 << 56)
        record.ends_in_pause, record.ends_block, flags = decoder.read_values("??B")
        record.ends_run = bool(flags & 1)
        record.corrections = decoder.read_values("IqQqqQqq?") if flags & 2 else None
        record.paused_vetoed, record.start_delay = record.corrections[5:7] if flags & 2 else (0, 0)
        if flags & 2 and record.corrections[-1]:
            record.dispute = decoder.read_values("qQQ")
        record.type_dead_times = decoder.read_list("Hq") if flags & 2 else []
        (record.uncertain_vetoed,) = decoder.read_values("Q") if flags & 2 else (0,)
        (record.checksum,) = decoder.read_values("Q") if flags & 4 else (None,)
        (record.uncounted_time,) = decoder.read_values("q") if flags & 8 else (0,)
    elif kind == "destination":
        record.paths = decoder.read_items(decoder.read_string)
        record.first_run, record.end_run = decoder.read_values("QQ")
    elif kind == "receipt":
        record.run_id, record.destinations = decoder.read_string(), decoder.read_integers("Q")
        record.first_block, record.end_block, record.event_count, record.size = decoder.read_values(
            "IIQQ"
        )
    elif kind == "menu_generation":
        record.baselines = decoder.read_list("BHQ")
    elif kind == "pending_edit":
        record.baselines, record.prescales = decoder.read_list("BHQ"), dict(decoder.read_list("Hd"))
    elif kind in ("event_loss", "event_recovery"):
        record.blocks = [decoder.read_values("QQ") for _ in range(decoder.read_values("I")[0])]
    elif kind == "node_mounts":
        record.mount_points = decoder.read_items(decoder.read_string)
    elif kind == "event_timings":
        record.overheads, record.late_events = decoder.read_list("II"), decoder.read_list("Q7IH")
    elif kind == "conditions":
        record.version = decoder.read_string()
    return [record]


def read_frames(oracle, data, offset=0):
    """Yields (magic, body) from `offset` up to the first torn or invalid record."""
    while offset + 14 <= len(data):
        checksum, magic, _, size = struct.unpack_from("<I4sHI", data, offset)
        end = offset + 14 + size
        if end > len(data) or oracle.compute_crc32c(data[offset + 4:end]) != checksum:
            return
        yield magic, data[offset + 14:end]
        offset = end


def read_archive(oracle, node_directory):
    """Maps a sequence number to the encoded ledger entry that one storage node holds."""
    return {
        struct.unpack_from("<Q", body, 2)[0] + 1: body
        for path in sorted(node_directory.glob("ledger/*/*.tvl"))
        for magic, body in read_frames(oracle, path.read_bytes())
        if magic == b"TLVL"
    }


def decode_ledger(oracle, bodies):
    """Verifies the hash chain and returns the entries, each with its `commit_time`."""
    entries, chain_hash = [], 0
    for body in bodies:
        decoder = Decoder(body)
        entry = decoder.read_fields("HQQQH?", "version previous chain_hash epoch manager has_time")
        # A retirement deletes the entries between two runs, if they end a ledger file.
        while entry.previous % 1024 == 0 and len(entries) < entry.previous < len(entries) + 50:
            gap = SimpleNamespace(sequence=len(entries) + 1, records=[], previous_time=None)
            entries.append(SimpleNamespace(**vars(entries[-1]) | vars(gap)))
            chain_hash = entry.chain_hash
        if (entry.previous, entry.chain_hash) != (len(entries), chain_hash):
            raise FormatError(f"hash chain mismatch at sequence {len(entries) + 1}")
        entry.sequence, chain_hash = len(entries) + 1, oracle.compute_crc64(body)
        entry.previous_time = decoder.read_values("q")[0] if entry.has_time else None
        entry.records = sum(decoder.read_items(lambda: decode_ledger_records(decoder)), [])
        if decoder.offset != len(body):
            raise FormatError(f"entry {entry.sequence} has trailing bytes")
        entries.append(entry)
    commit_time = None
    for entry in reversed(entries):
        entry.commit_time = commit_time
        if any(record.kind == "start" for record in entry.records):
            commit_time = None
        if entry.previous_time is not None:
            commit_time = entry.previous_time
    return entries


def decode_fragments(oracle, decoder, run, event_number, count):
    """Maps a source to (trigger time, equals the oracle)."""
    data, fragments = decoder.data, {}
    for _ in range(count):
        header_offset = decoder.offset
        checksum, size, number, time, fragment_run, source, _ = decoder.read_values("IIQqIHH")
        end = decoder.offset + size
        fragments[source] = time, (
            (fragment_run, number) == (run, event_number)
            and source not in fragments
            and data[decoder.offset:end] == oracle.generate_payload(run, number, source)
            and checksum == oracle.compute_crc32c(data[header_offset + 4:end])
        )
        decoder.offset += (size + 7) // 8 * 8
    return fragments


def decode_trailer(oracle, decoder, event, end):
    expected = (oracle.compute_crc32c(decoder.data[decoder.offset + 4:end]), event.number)
    checksum, path_count, context_size, number = decoder.read_values("IHHQ")
    if context_size:
        event.context = struct.unpack_from("<IH", decoder.read_padded(context_size))
    if (checksum, number) != expected:
        raise FormatError(f"event {event.number}: wrong trailer checksum or event number")
    event.paths |= encode_path_mask(
        struct.unpack(f"<{path_count}H", decoder.read_padded(2 * path_count))
    )
    while decoder.offset < end:
        name_size, data_size = decoder.read_values("II")
        name = decoder.read_padded(name_size).decode()
        event.products[name] = decoder.read_padded(data_size)


def decode_event(oracle, decoder, run):
    data, start = decoder.data, decoder.offset
    event = decoder.read_fields("IHHQQQ", "checksum flags fragment_count number size paths")
    event.fragments = decode_fragments(oracle, decoder, run, event.number, event.fragment_count)
    event.products, event.context = {}, None
    if decoder.offset < start + event.size:
        decode_trailer(oracle, decoder, event, start + event.size)
    if (oracle.compute_crc32c(data[start + 4:start + 32]), decoder.offset - start) != (
        event.checksum,
        event.size,
    ):
        raise FormatError(f"run {run} event {event.number}: wrong header checksum or size")
    return event


def read_event_file(oracle, data):
    """Yields (batch key, events) for each batch in the bytes of a .tve file."""
    header = next(read_frames(oracle, data), None)
    index = header and next(read_frames(oracle, data, struct.unpack("<IQ", header[1])[1]), None)
    if not index:
        raise FormatError("event file has no valid header or index")
    run, index_offset = struct.unpack("<IQ", header[1])
    previous_end = 26
    for first_event, batch_id, offset, size in Decoder(index[1]).read_list("QQQQ"):
        decoder = Decoder(data, offset)
        batch = decoder.read_fields(
            "I4sHHIQQQII", "checksum magic version sources run id size first events stored_count"
        )
        is_raw = first_event >= 1 << 63  # Such a batch holds no event.
        event_count = 0 if is_raw else batch.stored_count
        events = [decode_event(oracle, decoder, run) for _ in range(event_count)]
        actual = (batch.run, batch.first, batch.id, size if is_raw else decoder.offset - offset)
        if actual != (run, first_event, batch_id, size) or data[previous_end:offset].strip(b"\0"):
            raise FormatError(f"batch at offset {offset} differs from the index or follows data")
        previous_end = offset + size
        yield (run, first_event, batch_id), events
    if data[previous_end:index_offset].strip(b"\0"):
        raise FormatError(f"unindexed data after offset {previous_end}")


def has_checksum(oracle, data, checksum):
    """True if `checksum` is that of a .tvt file up to the end of one of its records."""
    ends = itertools.accumulate(14 + len(body) for _, body in read_frames(oracle, data))
    return any(oracle.compute_crc64(data[:end]) == checksum for end in reversed(list(ends)))


def read_trigger_file(oracle, data):
    """Yields ((run, event), time, type) for each event that has a time in a .tvt file."""
    for _, body in read_frames(oracle, data):
        decoder = Decoder(body)
        (run,), interval = decoder.read_values("I"), decoder.read_fields(*INTERVAL_LAYOUT)
        decoder.read_list("BHq")
        offsets = decoder.read_integers("I")
        decoder.read_values("??")
        types = decoder.read_integers("H") if decoder.offset < len(body) else []
        for index, offset in enumerate(offsets):
            yield (run, interval.first_event + index), interval.start + offset, (
                types[index] if types else 0
            )


def decode_stream_event(oracle, decoder, run):
    event = decoder.read_fields("Q", "number")
    event.time = decoder.read_optional(lambda: decoder.read_values("q")[0])
    event.is_selected, event.has_error = decoder.read_values("??")
    event.paths = encode_path_mask(decoder.read_integers("H"))
    event.missing = set(decoder.read_integers("H"))
    (fragment_count,) = decoder.read_values("H")
    sizes = decoder.read_items(lambda: (decoder.read_string(), decoder.read_values("I")[0]))
    event.context = decoder.read_optional(
        lambda: (*decoder.read_values("IH"), decoder.read_string())[:2]
    )
    decoder.offset += -decoder.offset % 8
    event.fragments = decode_fragments(oracle, decoder, run, event.number, fragment_count)
    event.products = {name: decoder.read_padded(size) for name, size in sizes}
    return event


def decompress_frame(data, size):
    """Returns the `size` bytes of the zstd frame that begins `data`."""
    library, output = ctypes.CDLL("libzstd.so.1"), ctypes.create_string_buffer(size)
    frame_size = library.ZSTD_findFrameCompressedSize(data, ctypes.c_size_t(len(data)))
    sizes = ctypes.c_size_t(size), ctypes.c_size_t(max(frame_size, 0))
    if library.ZSTD_decompress(output, sizes[0], data, sizes[1]) != size:
        raise FormatError(f"stream file: a zstd frame of {len(data)} bytes lacks size={size}")
    return output.raw


def read_stream_file(oracle, data):
    """Returns the stream, run, block, counts, prescales, events and lost events of a .tvx file."""
    header, end = (
        next(read_frames(oracle, data, offset), None) for offset in (0, max(0, len(data) - 22))
    )
    index = end and next(read_frames(oracle, data, struct.unpack("<Q", end[1])[0]), None)
    if not header or not index:
        raise FormatError("stream file has no valid header or index")
    decoder = Decoder(header[1])
    result = SimpleNamespace(stream=decoder.read_string(), events=[])
    result.run = decoder.read_fields(*START_LAYOUT).run
    decoder.read_string()
    decoder.read_string()
    result.prescales = decode_menu(decoder)
    for _, changes in decoder.read_items(
        lambda: (decoder.read_values("II"), decoder.read_list("Hd"))
    ):
        for path, prescale in changes:
            result.prescales[path] = prescale
    decoder.read_integers("Q")
    result.block = decoder.read_fields(*INTERVAL_LAYOUT)
    result.block.dead_times = decoder.read_list("BHq")
    accepted, rejected = decoder.read_values("QQ")
    result.reduced_count = decoder.read_values("Q")[0] if rejected >> 63 else 0
    result.counts = (accepted, rejected % 2**63, *decoder.read_values("Q"))
    result.missing_counts = dict(decoder.read_list("HQ"))
    result.path_counts = decode_path_counts(decoder.read_bytes())
    result.quality = decoder.read_optional(
        lambda: (*decoder.read_values("QqQ"), dict(decoder.read_list("HQ")))
    )
    index_decoder, decoder = Decoder(index[1]), Decoder(data, (14 + len(header[1]) + 7) // 8 * 8)
    rows, result.lost_events = index_decoder.read_list("QQI"), index_decoder.read_integers("Q")
    result.is_compressed = index_decoder.offset < len(index[1])
    if result.is_compressed:
        sizes, frames, start = index_decoder.read_integers("Q"), [], decoder.offset
        for end_offset, group in itertools.groupby(zip(rows, sizes), lambda pair: pair[0][1]):
            frames.append(decompress_frame(data[start:end_offset], sum(size for _, size in group)))
            start = end_offset
        decoder = Decoder(b"".join(frames))
        ends = itertools.accumulate(sizes)
        rows = [(row[0], end, 0) for row, end in zip(rows, ends, strict=True)]
    for number, end_offset, _ in rows:
        result.events.append(decode_stream_event(oracle, decoder, result.run))
        if (result.events[-1].number, decoder.offset) != (number, end_offset):
            raise FormatError(f"stream file: event {number} differs from the index")
    return result
