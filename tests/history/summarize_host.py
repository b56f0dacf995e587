#!/usr/bin/python3
"""Reduces the node directories and plug-in records of one host to a summary file."""

import argparse
import json
import lzma
import struct
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import file_formats
import plugin_records


def collect_items(items, path, errors):
    """Returns what `items` yields before its first format error, which goes to `errors`."""
    collected = []
    try:
        for item in items:
            collected.append(item)
    except (file_formats.FormatError, struct.error, IndexError, UnicodeDecodeError,
            FileNotFoundError) as error:
        errors.append(f"{path}: {error}")
    return collected


def summarize_storage(directory):
    errors = []
    ledger_directory = directory / "ledger"
    ledger = collect_items(file_formats.read_ledger(ledger_directory), ledger_directory, errors)
    batches = []
    for path in sorted(directory.glob("events/run-*/*.tve")):
        batches += collect_items(file_formats.read_segment(path), path, errors)
    return {"node": int(directory.name.split("-")[1]), "ledger": ledger, "batches": batches,
            "errors": errors}


def summarize_host(data_directory, record_directory, with_trigger_times=False, map_paths=map):
    summary = {"errors": [], "trigger_chunks": [], "verdicts": []}
    summary["storage"] = [summarize_storage(path)
                          for path in sorted(data_directory.glob("storage-[0-9]*"))]
    for path in sorted(data_directory.glob("trigger-0/run-*")):
        block_paths = sorted(path.glob("block-*.tvt"))
        for block_path in block_paths:
            chunks = file_formats.read_trigger_chunks(block_path, block_path == block_paths[-1])
            summary["trigger_chunks"] += collect_items(chunks, block_path, summary["errors"])
    summary["logged_request_ids"] = [
        request_id for path in data_directory.glob("etcd-*/*/member/wal/*.wal")
        for request_id in file_formats.read_logged_request_ids(path)]
    source_paths = list(record_directory.glob("source-*.records"))
    summary["trigger_times"] = plugin_records.collect_trigger_times(
        source_paths if with_trigger_times else [])
    incarnations = map_paths(plugin_records.summarize_source, source_paths)
    summary["incarnations"] = [incarnation for incarnation in incarnations if incarnation]
    selection_paths = list(record_directory.glob("selection-*.records"))
    summary["observed_latencies"] = plugin_records.collect_observed_latencies(source_paths,
                                                                              selection_paths)
    for path in selection_paths:
        summary["verdicts"] += plugin_records.summarize_selection(path)
    summary["hardware_triggers"] = plugin_records.collect_trigger_times(
        record_directory.glob("hardware.triggers"))
    summary["hardware_runs"] = [json.loads(line) for path in record_directory.glob("hardware.runs")
                                for line in path.read_text().splitlines()]
    return summary


def add_destination(summary, directory):
    """Adds the contents of the destination `directory` of `talvik transfer` to `summary`."""
    for name, read_items in (("transferred_events", file_formats.read_transferred_block),
                             ("stream_headers", file_formats.read_stream_headers)):
        summary[name] = [item for path in sorted(directory.glob("run-*/blocks/block-*.json"))
                         for item in collect_items(read_items(path), path, summary["errors"])]
    summary["destination_ids"] = [int(path.read_text(), 16)
                                  for path in directory.glob(".talvik-destination")]


def write_summary(summary, path):
    path.write_bytes(lzma.compress(json.dumps(summary, separators=(",", ":")).encode(), preset=4))


def read_summary(path):
    return json.loads(lzma.decompress(path.read_bytes()))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data", type=Path, required=True, help="the host's data directory")
    parser.add_argument("--records", type=Path, required=True, help="the record_directory")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--trigger-times", action="store_true",
                        help="needed if the trigger's disk was replaced; about 5 bytes an event")
    parser.add_argument("--destination", type=Path, help="of a complete `talvik transfer`")
    arguments = parser.parse_args()
    if not arguments.data.is_dir():
        parser.error(f"--data={arguments.data} is not a directory")
    with ProcessPoolExecutor() as executor:
        summary = summarize_host(arguments.data, arguments.records, arguments.trigger_times,
                                 executor.map)
    if arguments.destination:
        add_destination(summary, arguments.destination)
    write_summary(summary, arguments.output)


if __name__ == "__main__":
    main()
