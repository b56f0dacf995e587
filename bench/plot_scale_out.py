#!/usr/bin/env python3
"""Draws the plot of docs/scale-out.md from scale_out.csv. Needs Debian's python3-matplotlib.

Each row is a run of 60 s with a clean audit and no incomplete event, in the order of time.
"""

import csv
from pathlib import Path

from matplotlib.figure import Figure

BENCH_DIRECTORY = Path(__file__).resolve().parent
LATENCY_LIMIT_MS = 250
Row = dict[str, str]


def meets_latency_limit(row: Row) -> bool:
    return max(int(row["p999_ms"]), int(row["accepted_p999_ms"])) <= LATENCY_LIMIT_MS


def main() -> None:
    with (BENCH_DIRECTORY / "scale_out.csv").open(newline="") as file:
        rows = list(csv.DictReader(file))
    rooflines = {int(row["machines"]): float(row["roofline_gb_per_s"]) for row in rows}

    figure = Figure(figsize=(7, 3.8), layout="constrained")
    axes = figure.subplots()
    axes.plot(list(rooflines), list(rooflines.values()), marker="o", label="socket roofline")
    for is_met, marker, label in ((True, "s", "p99.9 within 250 ms"),
                                  (False, "x", "p99.9 over 250 ms")):
        runs = [row for row in rows if meets_latency_limit(row) == is_met]
        axes.plot([int(row["machines"]) for row in runs],
                  [int(row["rate_hz"]) / 1000 for row in runs], marker, label=label)
    axes.set(xlabel="machines", ylabel="GB/s = kHz", title="400 sources on virtual machines")
    axes.set_xticks(list(rooflines))
    axes.set_xlim(left=0)
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    axes.legend(loc="upper left")
    figure.savefig(BENCH_DIRECTORY.parent / "docs/images/scale-out.png", dpi=100)


if __name__ == "__main__":
    main()
