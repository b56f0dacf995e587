"""Samples the processor use of this host, and summarizes the samples of many hosts."""
import collections
import json
import os
import statistics
import time
from pathlib import Path
from typing import Any

Sample = dict[str, Any]


def read_thread_ticks() -> dict[str, tuple[int, str]]:
    """Returns the processor time of each thread and the name of its process, by thread id."""
    ticks = {}
    for process in filter(str.isdigit, os.listdir("/proc")):
        try:
            name = Path(f"/proc/{process}/comm").read_text().strip()
            for thread in os.listdir(f"/proc/{process}/task"):
                with open(f"/proc/{process}/task/{thread}/stat", "rb") as file:
                    fields = file.read().rpartition(b")")[2].split()
                ticks[thread] = int(fields[11]) + int(fields[12]), name
        except (FileNotFoundError, ProcessLookupError):
            pass  # The process has ended.
    return ticks


def read_host_ticks() -> list[int]:
    """Returns user, nice, system, idle, iowait, irq, softirq and steal time."""
    with open("/proc/stat") as file:
        return [int(field) for field in file.readline().split()[1:9]]


class LoadSampler:
    def __init__(self) -> None:
        self.counters = time.time(), read_host_ticks(), read_thread_ticks()

    def take_sample(self) -> Sample:
        """Returns the load since the previous call. `busy` and `steal` are percentages of the host,
        and the others of one core."""
        start, old_host, old_threads = self.counters
        self.counters = end, host, threads = time.time(), read_host_ticks(), read_thread_ticks()
        *_, idle, iowait, _, _, steal = deltas = [new - old for new, old in zip(host, old_host)]
        percent_per_tick = 100 / os.sysconf("SC_CLK_TCK") / (end - start)
        processes: collections.Counter[str] = collections.Counter()
        busiest_thread = (0, "")
        for thread, (ticks, name) in threads.items():
            ticks -= old_threads.get(thread, (0, ""))[0]
            processes[name] += ticks
            busiest_thread = max(busiest_thread, (ticks, name))
        total = max(sum(deltas), 1)
        return {"start": round(start, 1), "end": round(end, 1),
                "busy": round(100 * (total - idle - iowait - steal) / total),
                "steal": round(100 * steal / total),
                "thread": [round(busiest_thread[0] * percent_per_tick), busiest_thread[1]],
                "processes": {name: round(ticks * percent_per_tick)
                              for name, ticks in processes.most_common(3)}}


def summarize_host(samples: list[Sample]) -> dict[str, Any]:
    processes: collections.Counter[str] = collections.Counter()
    for sample in samples:
        processes.update(sample["processes"])
    return {"busy": statistics.mean(sample["busy"] for sample in samples),
            "steal": statistics.mean(sample["steal"] for sample in samples),
            "peak_steal": max(sample["steal"] for sample in samples),
            "thread": max(sample["thread"] for sample in samples),
            "processes": {name: round(percent / len(samples))
                          for name, percent in processes.most_common(3)}}


def summarize_load(load_files: list[Path], start: float, end: float) -> dict[str, dict[str, Any]]:
    """Returns the load between two Unix times, by roles and address. The first line of each file
    describes its host, and the others are samples."""
    groups: dict[str, dict[str, Any]] = collections.defaultdict(dict)
    for path in load_files:
        host, *samples = map(json.loads, path.read_text().splitlines())
        if samples := [item for item in samples if start <= item["start"] and item["end"] <= end]:
            groups["+".join(host["roles"])][host["address"]] = summarize_host(samples)
    return groups


def format_load(roles: str, hosts: dict[str, Any]) -> str:
    def format_column(key: str) -> str:
        worst = max(hosts, key=lambda address: hosts[address][key])
        median = statistics.median(host[key] for host in hosts.values())
        return f"{key} median {median:.0f}%, max {hosts[worst][key]:.0f}% ({worst})"

    percent, process = max(host["thread"] for host in hosts.values())
    busiest = max(hosts.values(), key=lambda host: host["busy"])
    return (f"  {len(hosts)} x {roles}: "
            + "; ".join(map(format_column, ("busy", "steal", "peak_steal")))
            + f"; busiest thread {percent}% ({process}); busiest host {busiest['processes']}")
