"""Starts and inspects a cluster on this host."""

import contextlib
import json
import re
import statistics
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

POLL_INTERVAL_S = 0.02
MAX_GROWTH_FACTOR = 1.1
MAX_MEMORY_GROWTH_MB = dict.fromkeys(
    ["trigger", "readout", "manager", "filter", "storage", "etcd", "transfer"], 10.0)


@contextlib.contextmanager
def start_cluster(binary: str, scenario: Path, data: Path,
                  settings: Sequence[str] = ()) -> Iterator[Path]:
    """Yields the cluster file."""
    subprocess.check_output([binary, "up", scenario, "--data", data,
                             *(f"--set={setting}" for setting in settings)])
    try:
        yield data / "cluster.toml"
    finally:
        subprocess.run([binary, "down", "--force", "--data", data], capture_output=True)


def get_status(binary: str, config: Path, *options: str) -> dict[str, Any]:
    command = [binary, "status", "--json", "--config", str(config), *options]
    return dict(json.loads(subprocess.check_output(command)))


def wait_for_status(binary: str, config: Path, predicate: Callable[[dict[str, Any]], bool]) -> None:
    while not predicate(get_status(binary, config, "--nodes")):
        time.sleep(POLL_INTERVAL_S)


def list_node_processes(config: Path) -> dict[str, list[Path]]:
    """Returns the /proc directories of the nodes of `config` and of their descendants, by role."""
    processes, children = defaultdict(list), defaultdict(list)
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            parent_id = (process / "stat").read_bytes().rpartition(b")")[2].split()[1]
            children[parent_id.decode()].append(process)
            words = (process / "cmdline").read_text(errors="replace").split("\0")
            if words[1:2] + words[3:5] == ["node", "--config", str(config)]:
                processes[words[2]].append(process)
    for members in processes.values():
        for member in members:  # The loop also visits what it appends.
            members.extend(children[member.name])
    return processes


def sum_memory(processes: Iterable[Path]) -> int:
    """Returns the bytes of anonymous and shared memory. A shared page counts once."""
    size = 0
    for process in processes:
        with contextlib.suppress(OSError):
            text = (process / "smaps_rollup").read_text()
            size += 1024 * sum(map(int, re.findall(r"Pss_(?:Anon|Shmem): +(\d+)", text)))
    return size


def list_growing_columns(samples: list[dict[str, float]],
                         max_growth_mb: dict[str, float]) -> list[str]:
    """A column grows if its median in the last quarter of `samples` exceeds that in the second
    quarter both by MAX_GROWTH_FACTOR and by its entry in `max_growth_mb`."""
    count = len(samples)
    failures = []
    for column, max_increase in max_growth_mb.items():
        early, late = (statistics.median(sample[column] for sample in part) for part in
                       (samples[count // 4:count // 2], samples[3 * count // 4:]))
        print(f"{column}: median {early:.0f} MB in the second quarter, {late:.0f} in the last")
        if late > max(MAX_GROWTH_FACTOR * early, early + max_increase):
            failures.append(f"{column} grows")
    return failures
