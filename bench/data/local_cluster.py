"""Starts and inspects a cluster on this host."""

import contextlib
import json
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

POLL_INTERVAL_S = 0.02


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
