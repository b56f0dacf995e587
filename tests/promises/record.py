"""Loads everything that one round recorded: plug-in logs, sync traces, answers and stored files."""

import json
import re
import struct
import zlib
from collections import defaultdict, namedtuple
from types import SimpleNamespace

import formats
from raw_fragments import load_raw_batches
from workload import PATHS

SelectionCall = namedtuple(
    "SelectionCall", "filter digest absent_mask has_failed fired end_ns time block type"
)
HardwareRow = namedtuple(
    "HardwareRow", "event time monotonic_ns dead_time vetoed run kind type is_missed lag"
)
SELECTION_LAYOUT = "<QQQqIHHqII"
HARDWARE_ROW_KINDS = ("trigger", "veto", "start", "stop", "resync", "power_loss")


def read_logs(directory, kind, layout):
    """Yields (node index, rows) for each log file; a node's files are in creation order."""
    for path in sorted((directory / "records").glob(f"{kind}-*")):
        data = path.read_bytes()
        rows = list(
            struct.iter_unpack(layout, data[: len(data) - len(data) % struct.calcsize(layout)])
        )
        if rows:
            yield int(path.name.split("-")[1]), rows


def load_sync_times(directory):
    """Maps (node, batch key) to the end of the first sync that began after the batch's last write.

    A restarted node syncs the files of its earlier process, so all traces of one node are merged.
    """
    sync_times, node_rows = {}, defaultdict(list)
    for node, rows in read_logs(directory, "sync", "<9Q"):
        node_rows[node] += rows
    for node, rows in node_rows.items():
        pending = defaultdict(list)
        rows.sort(key=lambda row: row[-1])
        for kind, file_id, offset, size, run, first_event, batch_id, start_ns, end_ns in rows:
            if kind == 0:
                key = (node, (run, first_event, batch_id))
                pending[file_id].append(SimpleNamespace(key=key, cursor=offset, end=offset + size))
            for batch in list(pending[file_id]):
                if kind == 1 and offset <= batch.cursor < min(offset + size, batch.end):
                    batch.cursor, batch.written_ns = offset + size, end_ns
                elif kind == 2 and batch.cursor >= batch.end and batch.written_ns <= start_ns:
                    sync_times[batch.key] = min(end_ns, sync_times.get(batch.key, end_ns))
                    pending[file_id].remove(batch)
    return sync_times


def load_overwrite_times(directory):
    """Maps an event key to the time at which readout 0 reused the memory of its fragment.

    A further row of one key says that the readout moved the fragment, which frees the old address.
    """
    overwrite_times = {}
    for _, rows in read_logs(directory, "buffer", "<QQqII"):
        owners, locations = {}, {}
        for event, address, monotonic_ns, run, size in rows:
            key = (run, event)
            locations[key] = range(-(-address // 256), -(-(address + size) // 256))
            for unit in locations[key]:
                if (owner := owners.get(unit, key)) != key and unit in locations[owner]:
                    overwrite_times.setdefault(owner, monotonic_ns)
                owners[unit] = key
    return overwrite_times


def load_stored_events(oracle, directory):
    """Maps an event key to its published copies under `directory`."""
    stored = defaultdict(list)
    for path in directory.glob("storage-*/events/run-*/*.tve"):
        node = int(path.parents[2].name.split("-")[1])
        for batch_key, events in formats.read_event_file(oracle, path.read_bytes()):
            for event in events:
                event.node, event.batch_key = node, batch_key
                stored[batch_key[0], event.number].append(event)
    return dict(stored)


def load_trigger_record(oracle, directory, entries):
    """Returns two maps: from an event key to its (time, type) in a file that has a committed
    checksum, and from each file's path to whether it has that checksum."""
    items = (item for entry in entries for item in entry.records)
    checksums = {
        (item.run, item.index): item.checksum
        for item in items
        if item.kind == "progress"
    }
    triggers, files = {}, {}
    for run_directory in [
        *directory.glob("tier0/*/records/trigger-0/run-*"),
        *directory.glob("data/trigger-0/run-*"),
        *directory.glob("data/storage-*/triggers/run-*"),
    ]:
        for path in run_directory.glob("block-*.tvt"):
            data = path.read_bytes()
            checksum = checksums.get((int(run_directory.name[4:]), int(path.stem[6:])))
            name = str(path.relative_to(directory))
            files[name] = formats.has_checksum(oracle, data, checksum)
            if files[name]:
                for key, time, trigger_type in formats.read_trigger_file(oracle, data):
                    triggers[key] = time, trigger_type
    return triggers, files


def load_destination(oracle, record, destination):
    """Loads the stream files that the manifests list."""
    record.stream_files, record.manifest_items = [], []
    record.completed_runs = {
        int(path.parent.name[4:]) for path in destination.glob("run-*/complete.json")
    }
    for manifest_path in destination.glob("run-*/blocks/block-*.json"):
        for item in json.loads(manifest_path.read_text())["files"]:
            data = (manifest_path.parents[1] / item["path"]).read_bytes()
            file = formats.read_stream_file(oracle, data)
            actual = {"stream": file.stream, "size": len(data), "event_count": len(file.events)}
            actual.update(crc32c=oracle.compute_crc32c(data), adler32=f"{zlib.adler32(data):08x}")
            record.manifest_items.append((item, actual))
            record.stream_files.append(file)


def find_crashes(directory):
    """Returns the log lines of failed assertions, and of node exits by a signal that no fault
    sends."""
    lines = []
    for path in [*directory.glob("*.log"), *directory.glob("data/logs/*.log")]:
        pattern = "assertion `|terminate called|^panic:"
        if path.name == "launcher.log":
            pattern += r"|:\d+ was ended by signal (?!9 |15 )"
        text = path.read_text(errors="replace")
        lines += [f"{path.name}: {line}" for line in text.splitlines() if re.search(pattern, line)]
    return lines


def load_record(directory, library_directory):
    record = SimpleNamespace(**json.loads((directory / "history.json").read_text()))
    oracle = formats.Oracle(library_directory / "plugins.so", record.parameters["payload_seed"])
    record.source_processes = defaultdict(list)
    for source, rows in read_logs(directory, "trigger", "<QqqQ"):
        record.source_processes[source].append(
            {(run, event): (scheduled, seen_ns) for event, scheduled, seen_ns, run in rows}
        )
    record.read_fragments = defaultdict(set)
    for source, rows in read_logs(directory, "fragment", "<QQ"):
        # A kill can end the process before the plug-in has returned its last fragment.
        record.read_fragments[source].update(rows[:-1])
    record.selections = defaultdict(list)
    for filter_index, rows in read_logs(directory, "selection", SELECTION_LAYOUT):
        for event, digest, absent_mask, end_ns, run, has_failed, fired_bits, *context in rows:
            fired = sum(
                1 << path for bit, path in enumerate(PATHS.values()) if fired_bits >> bit & 1
            )
            call = SelectionCall(
                filter_index, digest, absent_mask, bool(has_failed), fired, end_ns, *context
            )
            record.selections[run, event].append(call)
    record.played_events = [
        (run, block, digest)
        for _, rows in read_logs(directory / "playback", "selection", SELECTION_LAYOUT)
        for _, digest, _, _, run, _, _, _, block, _ in rows
    ]
    record.sync_times = load_sync_times(directory)
    record.overwrite_times = load_overwrite_times(directory)
    data_directory = directory / "data"
    node_directories = [
        *data_directory.glob("storage-*"),
        *directory.glob("tier0/run-*/records/storage-*"),
    ]
    record.archives = [formats.read_archive(oracle, path) for path in node_directories]
    bodies = {sequence: body for archive in record.archives for sequence, body in archive.items()}
    record.entries = formats.decode_ledger(oracle, [body for _, body in sorted(bodies.items())])
    record.hardware_rows = [
        HardwareRow(*row[:6], HARDWARE_ROW_KINDS[row[6]], *row[7:])
        for _, rows in read_logs(directory, "hardware", "<QqqqQIBBBB")
        for row in rows
    ]
    record.trigger_record, record.trigger_files = load_trigger_record(
        oracle, directory, record.entries
    )
    load_raw_batches(oracle, record, directory)
    load_destination(oracle, record, directory / "tier0")
    record.error_exits = re.findall(
        r"\w+:\d+ exited with status [1-9].*", (directory / "launcher.log").read_text()
    )
    record.crashes = find_crashes(directory)
    record.stored = load_stored_events(oracle, data_directory)
    record.data_directory = data_directory
    for copy in record.copies:
        if copy["code"] == 0:
            copy["stored"] = load_stored_events(oracle, directory / copy["name"])
    return record, oracle
