"""Describes the cluster of a failed test in a few lines, because CI keeps only the output."""

import contextlib
import json
import re
from pathlib import Path

# No pattern enters the disk of a node, which a test may have damaged or blocked.
LOG_PATTERNS = ("*.log", "data*/logs/*.log", "host*/logs/*.log")
LOG_LINE_COUNT = 30
LINE_LENGTH = 220
TIMESTAMP = re.compile(r"\[?\d{4}-\d\d-\d\d[T ]([\d:.]+)Z?\]?")


def describe_status(status):
    counts = {key: value for key, value in status.items() if key in (
        "state", "run", "epoch", "active_manager", "run_time_s", "triggered", "vetoed", "accepted",
        "rejected", "incomplete", "settled", "ready")}
    return [f"status: {json.dumps(counts)}",
            *(f"{kind} {finding['code']}: {finding['message']}"
              for kind, findings in (("diagnosis", [status["diagnosis"]]),
                                     ("alarm", status["alarms"])) for finding in findings)]


def read_last_lines(path):
    with contextlib.suppress(OSError), path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - LOG_LINE_COUNT * LINE_LENGTH))
        return file.read().decode(errors="replace").splitlines()
    return []


def merge_logs(paths):
    """Returns the last lines of all logs in the order of their timestamps."""
    rows = []
    for path in paths:
        timestamp = ""  # A line without a timestamp follows its predecessor.
        for line in read_last_lines(path):
            if match := TIMESTAMP.match(line):
                timestamp, line = match[0], match[1] + line[match.end():]
            rows.append((timestamp, f"{path.stem}: {line}"))
    return [line for _, line in sorted(rows, key=lambda row: row[0])[-LOG_LINE_COUNT:]]


def describe_cluster(cluster):
    paths = []
    for pattern in LOG_PATTERNS:
        with contextlib.suppress(OSError):
            paths += filter(Path.is_file, cluster.directory.glob(pattern))
    lines = describe_status(cluster.last_status) if cluster.last_status else []
    lines += [f"output: {line}" for line in read_last_lines(cluster.output_path)[-5:]]
    return "\n".join(line[:LINE_LENGTH] for line in lines + merge_logs(sorted(paths)))
