#!/usr/bin/python3
"""Histograms the total transverse energy of live events, before and after the selection."""

import argparse
import itertools

import numpy as np

import talvik

# See calorimeter.h.
HIT = np.dtype([("cell", "<u2"), ("count", "<u2")])
GEV_PER_COUNT = 0.05

BIN_WIDTH_GEV = 50
BIN_COUNT = 12
BAR_WIDTH = 40


def compute_total_energy(event: talvik.LiveEvent) -> float:
    return GEV_PER_COUNT * sum(int(payload.view(HIT)["count"].sum())
                               for payload in event.fragments if payload is not None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", help="a data directory, a cluster file or a manager's URL")
    parser.add_argument("--events", type=int, default=1000, help="the size of the sample")
    parser.add_argument("--rate", type=float, default=100, help="events per second")
    arguments = parser.parse_args()

    sampled = [0] * BIN_COUNT
    accepted = [0] * BIN_COUNT
    events = talvik.subscribe(arguments.cluster, rate=arguments.rate)
    for event in itertools.islice(events, arguments.events):
        index = min(int(compute_total_energy(event) / BIN_WIDTH_GEV), BIN_COUNT - 1)
        sampled[index] += 1
        accepted[index] += event.outcome == talvik.Outcome.ACCEPTED

    print("from GeV  sampled  accepted")
    for index, count in enumerate(sampled):
        bar = "#" * round(BAR_WIDTH * count / max(1, *sampled))
        print(f"{index * BIN_WIDTH_GEV:8} {count:8} {accepted[index]:9}  {bar}")


if __name__ == "__main__":
    main()
