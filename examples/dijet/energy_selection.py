"""A selection in Python. It keeps the events whose cells sum to over `min_energy_gev`."""

from __future__ import annotations

from typing import TYPE_CHECKING

import numpy as np

if TYPE_CHECKING:
    from talvik.selection import Context, Event, Output

HIT = np.dtype([("cell", "<u2"), ("count", "<u2")])  # See calorimeter.h.
GEV_PER_COUNT = 0.05


class Selection:
    paths = ["total_energy"]
    version = "1.0"

    def __init__(self, context: Context) -> None:
        self.min_energy_gev = context.parameters.get("min_energy_gev", 200)
        self.histogram = context.book_histogram("total_et", "Total transverse energy",
                                                ("GeV", 50, 0, 500))

    def select_event(self, event: Event, output: Output) -> None:
        payload = b"".join(view.data for view in event.fragments if view is not None)
        energy_gev = GEV_PER_COUNT * np.frombuffer(payload, HIT)["count"].sum()
        output.fill_histogram(self.histogram, energy_gev)
        if energy_gev > self.min_energy_gev:
            output.fire_path("total_energy")
            output.add_product("total_et", np.array([energy_gev], "<f4"))
