"""What the tests of `talvik transfer` share."""

import contextlib
import itertools
import json
import os
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

from control_api import request_from_active_manager
from selection_support import stop_run
from small_disks import start_with_small_disks

PRUNE = ["--prune", "--redundant"]
SETTINGS = {"cluster.storage_nodes": 3, "storage.segment_max_age": "500ms",
            "selection.path": [{"name": "jet", "streams": ["express", "physics"]}]}
SMALL_DISK_SETTINGS = {**SETTINGS, "storage.reserved_space": "2MB", "storage.segment_size": "1MB",
                       "fragments.mean_size": "10kB", "selection.accept_fraction": 0.4,
                       "trigger.luminosity_block": "300ms"}


def take_run(cluster, event_count=300):
    cluster.control("start", "--comment", "a test run")
    cluster.wait_for_events(event_count)
    stop_run(cluster)


def format_destinations(cluster, *arguments):
    """Formats each Path among the `arguments` of a transfer that prunes, as its operator would:
    before its first use, and with --new-destination. Returns `arguments`."""
    formatted_paths = vars(cluster).setdefault("formatted_destinations", set())
    for path in itertools.takewhile(lambda argument: isinstance(argument, Path), arguments):
        if "--prune" in arguments and ("--new-destination" in arguments
                                       or path not in formatted_paths):
            cluster.call("format", "--destination", path)
            formatted_paths.add(path)
    return arguments


def call_transfer(cluster, *arguments, **options):
    format_destinations(cluster, *arguments)
    return cluster.call("transfer", "--config", cluster.config_path, *arguments, **options)


@contextlib.contextmanager
def pause_process(process_id: int) -> Iterator[None]:
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


def replace_link(link: Path, directory: Path) -> None:
    """Points `link` to `directory` atomically, which simulates a mount or an unmount."""
    directory.mkdir(exist_ok=True)
    new_link = link.with_name("new-link")
    new_link.symlink_to(directory)
    new_link.replace(link)


def read_report(cluster, *arguments):
    return json.loads(cluster.call(*arguments, "--json").stdout)


def read_summary(cluster, run=1):
    return json.loads(request_from_active_manager(cluster, f"/v1/runs/{run}/summary"))


def count_pruned_blocks(cluster):
    return read_summary(cluster)["pruned_blocks"]


def start_with_small_storage(cluster, settings, faults, capacity):
    cluster.up(settings)  # The launcher refuses node directories without its cluster file.
    cluster.down()
    for directory in cluster.data_directory.glob("*-[0-9]"):  # The log may have been trimmed.
        shutil.rmtree(directory)
    start_with_small_disks(cluster, settings, faults,
                           {f"storage-{index}": capacity for index in range(3)})
