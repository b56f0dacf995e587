#!/usr/bin/env python3
"""Draws the plots of docs/network.md from the latest results of measure_network.py.

Needs Debian's python3-matplotlib.
"""

import json
from typing import Any

from matplotlib.figure import Figure

from measure_network import FAN_INS, RESULTS_PATH, ROOT

IMAGE_DIRECTORY = ROOT / "docs/images"
LINK_GB_PER_S = 0.5
LATENCY_LIMIT_MS = 250
# The faults of scenarios/straggler.toml.
FAULT_SPANS = [(4, 20, "responses 50 ms late"), (22, 38, "fragments 50 ms late")]
Results = dict[str, dict[str, Any]]


def plot_fan_in(results: Results) -> None:
    figure = Figure(figsize=(7, 3.6), layout="constrained")
    axes = figure.subplots()
    for shaping, label in (("true", "default shaping"), ("false", "filter.shaping = false")):
        shares = [100 * results[f"fan_in/{shaping}/{count}"]["steady_gb_per_s"] / LINK_GB_PER_S
                  for count in FAN_INS]
        axes.plot(FAN_INS, shares, marker="o", label=label)
    axes.set(xscale="log", xlabel="readouts", ylabel="goodput (% of the links)", ylim=(0, 100),
             title="Four 1 Gb/s ports with 128 kB queues")
    axes.set_xticks(FAN_INS, [str(count) for count in FAN_INS])
    axes.minorticks_off()
    axes.grid(alpha=0.3)
    axes.legend(loc="center right")
    figure.savefig(IMAGE_DIRECTORY / "incast.png", dpi=100)


def plot_straggler(results: Results) -> None:
    figure = Figure(figsize=(7, 5.5), layout="constrained")
    memory_axes, latency_axes = figure.subplots(2, sharex=True)
    for name, label in (("default", "default"), ("unmitigated", "straggler_mitigation = false")):
        result = results[f"straggler/{name}"]
        memory_axes.plot(*zip(*result["filter_megabytes"]), label=label, linewidth=1)
        latencies = result["latency_p999_ms"]
        latency_axes.plot([second + 0.5 for second in range(len(latencies))], latencies)
    for start, end, label in FAULT_SPANS:
        for axes in (memory_axes, latency_axes):
            axes.axvspan(start, end, color="0.92", zorder=0)
        memory_axes.text((start + end) / 2, 1.02, label, ha="center",
                         transform=memory_axes.get_xaxis_transform())
    latency_axes.axhline(LATENCY_LIMIT_MS, color="0.3", linestyle="--", linewidth=1)
    memory_axes.set(ylabel="fullest filter (MB)", ylim=(0, None))
    latency_axes.set(xlabel="run time (s)", ylabel="p99.9 latency (ms)", ylim=(0, None))
    memory_axes.legend(loc="lower right")
    figure.savefig(IMAGE_DIRECTORY / "straggler.png", dpi=100)


def main() -> None:
    lines = RESULTS_PATH.read_text().splitlines()
    results = {result["name"]: result for result in map(json.loads, lines)}
    plot_fan_in(results)
    plot_straggler(results)


if __name__ == "__main__":
    main()
