#!/usr/bin/env python3
"""Draws the plot of journal/scale-out.md from scale_out.csv. Needs Debian's python3-matplotlib.

Each row is a run with a clean audit and no incomplete event. Rows with the same roofline are from
the same machines, in the order of time. Only the runs without `other_settings` are drawn.
"""

import csv
from pathlib import Path

from matplotlib.figure import Figure

BENCH_DIRECTORY = Path(__file__).resolve().parent
LATENCY_LIMIT_MS = 250
TARGET_SHARE = 0.7
Row = dict[str, str]


def meets_latency_limit(row: Row) -> bool:
    return max(int(row["p999_ms"]), int(row["accepted_p999_ms"])) <= LATENCY_LIMIT_MS


def main() -> None:
    with (BENCH_DIRECTORY / "scale_out.csv").open(newline="") as file:
        rows = [row for row in csv.DictReader(file) if not row["other_settings"]]
    rooflines = {int(row["machines"]): float(row["roofline_gb_per_s"]) for row in rows}

    figure = Figure(figsize=(7, 3.8), layout="constrained")
    axes = figure.subplots()
    axes.axline((0, 0), slope=TARGET_SHARE, color="gray", linewidth=1,
                label=f"{TARGET_SHARE} of the roofline")
    for is_met, marker, label in ((True, "s", "p99.9 within 250 ms"),
                                  (False, "x", "p99.9 over 250 ms")):
        runs = [row for row in rows if meets_latency_limit(row) == is_met]
        axes.plot([float(row["roofline_gb_per_s"]) for row in runs],
                  [int(row["rate_hz"]) / 1000 for row in runs], marker, label=label)
    for machine_count, roofline in rooflines.items():
        axes.text(roofline, TARGET_SHARE * roofline - 2.2, f"{machine_count} machines", ha="right")
    axes.set(xlabel="socket roofline of the same machines, GB/s", ylabel="rate, kHz = GB/s",
             title="400 sources on virtual machines")
    axes.set_xlim(left=0)
    axes.set_ylim(bottom=0)
    axes.grid(alpha=0.3)
    axes.legend(loc="upper left")
    figure.savefig(BENCH_DIRECTORY.parents[1] / "docs/images/scale-out.png", dpi=100)


if __name__ == "__main__":
    main()
