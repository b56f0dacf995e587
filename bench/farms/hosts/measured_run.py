"""Takes one run on a cluster that is up, and gathers and formats its figures."""
import collections
import json
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable

Document = dict[str, Any]
LATE_SAMPLE_COUNT = 24  # Of accepted events, and of the others.
STATUS_INTERVAL_S = 5
QUANTILES = ("p50", "p99", "p999", "max")


class Cluster:
    def __init__(self, program: Path, cluster_file: Path) -> None:
        self.program, self.cluster_file = program, cluster_file

    def create_command(self, *arguments: object) -> list[str]:
        return list(map(str, [self.program, *arguments, "--config", self.cluster_file]))

    def query_json(self, *arguments: object) -> Document:
        """Ignores the exit status, which also reports alarms and audit errors."""
        result = subprocess.run(self.create_command(*arguments, "--json"), capture_output=True)
        if not result.stdout:
            raise RuntimeError(f"talvik {arguments[0]} failed: {result.stderr.decode()}")
        return json.loads(result.stdout)

    def wait_for_status(self, is_reached: Callable[[Document], bool], timeout_s: float) -> Document:
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                status = self.query_json("status")
                if is_reached(status):
                    return status
                cause = str({key: status[key]
                             for key in ("state", "start_obstacles", "node_counts", "diagnosis")})
            except RuntimeError as error:
                cause = str(error)
            if time.monotonic() > deadline:
                raise RuntimeError(f"timeout_s={timeout_s} expired: {cause}")
            time.sleep(0.5)


def has_every_node(status: Document) -> bool:
    return (status["ready"] and not status["absent_etcd_members"]
            and all(item.get("ok") == item["total"] for item in status["node_counts"].values()))


def compute_stage_means_ms(first: Document, last: Document) -> dict[str, float]:
    """The sums of a status begin at its epoch, so after a failover only `last` counts."""
    def get_increase(key: str) -> float:
        return last[key] - (first[key] if first["epoch"] == last["epoch"] else 0)

    stages = [key.removesuffix("_time_s") for key in last if key.endswith("_time_s")]
    return {stage: round(1e3 * get_increase(f"{stage}_time_s") / get_increase(f"{stage}_events"), 1)
            for stage in stages if f"{stage}_events" in last and get_increase(f"{stage}_events")}


def sample_late_events(cluster: Cluster, run: int, limit_ms: float) -> list[Document]:
    """Returns evenly spaced late events. Only some have stages."""
    late_events: dict[bool, list[int]] = {False: [], True: []}
    with subprocess.Popen(cluster.create_command("outcomes", "--run", run),
                          stdout=subprocess.PIPE) as outcomes:
        assert outcomes.stdout
        for row in outcomes.stdout:
            latency_us = row[row.rfind(b",") + 1:-1]
            if latency_us.isdigit() and int(latency_us) > limit_ms * 1e3:
                late_events[b"accepted" in row].append(int(row.partition(b",")[0]))
    numbers = [number for events in late_events.values()
               for number in events[::len(events) // LATE_SAMPLE_COUNT + 1]]
    with ThreadPoolExecutor(4) as executor:
        return list(executor.map(lambda number: cluster.query_json("event", run, number), numbers))


def take_run(cluster: Cluster, duration_s: int, timeout_s: float) -> Document:
    first_status = cluster.wait_for_status(has_every_node, timeout_s)
    subprocess.run(cluster.create_command("ctl", "start", "--duration", f"{duration_s}s"),
                   check=True, stdout=subprocess.DEVNULL)
    start, run, statuses = time.time(), first_status["run"] + 1, []
    while (remaining_s := start + duration_s - time.time()) > STATUS_INTERVAL_S:
        time.sleep(STATUS_INTERVAL_S)
        statuses.append(cluster.wait_for_status(bool, timeout_s))
    time.sleep(max(remaining_s, 0))
    last_status = cluster.wait_for_status(
        lambda status: status["run"] == run and status["settled"], timeout_s)
    report = cluster.query_json("audit", "--run", run, "--rejected-sample", 500)
    late_events = (sample_late_events(cluster, run, report["latency_limit_ms"])
                   if report["late"] else [])
    return {"run": run, "start": start, "end": start + duration_s, "report": report,
            "failovers": last_status["epoch"] - first_status["epoch"],
            "stage_means_ms": compute_stage_means_ms(first_status, last_status),
            "late_events": late_events, "statuses": [*statuses, last_status]}


def is_passed(report: Document) -> bool:
    """See docs/reference/performance.md#method."""
    latencies = [report["latency_ms"], report["accepted_latency_ms"]]
    return (report["audit"]["ok"] and report["triggered"] > 0 and report["incomplete"] == 0
            and report["dead_time_fraction"] <= 0.001
            and all((item["p999"] or 0) <= report["latency_limit_ms"] for item in latencies))


def format_late_events(events: list[Document]) -> str:
    events = [event for event in events if event.get("stages_s")]
    if not events:
        return "none has stages"
    means = {stage: round(1e3 * statistics.mean(event["stages_s"][stage] for event in events))
             for stage in events[0]["stages_s"]}
    sources = collections.Counter(event.get("last_source") for event in events).most_common(3)
    return f"mean ms of {len(events)}: {means}; last sources and their counts: {sources}"


def format_run(result: Document) -> str:
    report = result["report"]
    lines = [f"run {result['run']} {'PASSED' if is_passed(report) else 'FAILED'}: "
             + ", ".join(f"{key} {report[key]}" for key in (
                 "triggered", "accepted", "incomplete", "late", "reassigned"))
             + f", failovers {result['failovers']}, {report['built_gb_per_s']:.2f} GB/s, audit "
             + ("clean" if report["audit"]["ok"] else str(report["audit"]["errors"][:3]))]
    for key in ("latency_ms", "accepted_latency_ms", "overhead_ms"):
        lines.append(f"{key}: " + ", ".join(f"{name} {report[key][name]:.0f}"
                                            for name in QUANTILES if report[key][name] is not None))
    alarms = {alarm["code"] for status in result["statuses"] for alarm in status["alarms"]}
    worst_seconds = sorted(((round(item["latency_ms"]["p99"]), item["second"])
                            for item in report["series"] if item["latency_ms"]["p99"]),
                           reverse=True)
    lines += [f"dead time: {report['dead_time_fraction']:.3%} {report['dead_time_by_reason']}",
              f"mean stages, ms: {result['stage_means_ms']}",
              f"late events: {format_late_events(result['late_events'])}",
              f"highest p99 in ms, and its second: {worst_seconds[:5]}",
              f"alarms: {sorted(alarms)}"]
    return "\n  ".join(lines)
