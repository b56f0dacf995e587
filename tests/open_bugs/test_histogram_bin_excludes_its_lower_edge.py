"""On an axis with equal bins, some values on a bin's lower edge are counted in the bin below.

Trigger: plain use: with 100 bins from 0 to 100, the integers 29, 57 and 58 count as 28, 56 and 57.
Each event fills every lower edge of `Axis.edges` once. The control books the axes by their edges.
Expected: equal contents in all bins. Got: empty bins next to bins with twice the count.
Cause: find_equal_bin (histogram_layout.h) truncates a rounded quotient, and never compares the
coordinate with the edges.
"""

import pytest

from connector_support import create_script_settings
from run_support import talvik

SCRIPT = """
import numpy as np

class Selection:
    paths = ["never"]

    def __init__(self, context):
        bin_count, lower, upper = context.parameters["axis"]
        self.edges = np.linspace(lower, upper, bin_count + 1)
        axis = (bin_count, lower, upper) if context.parameters["is_regular"] else (self.edges,)
        self.histogram = context.book_histogram("edges", "", ("x", *axis))

    def select_event(self, event, output):
        output.fill_histogram(self.histogram, self.edges[:-1])
"""


@pytest.mark.parametrize("axis", [[100, 0, 100], [50, -2.5, 2.5]], ids=["integers", "eta"])
def test_count_lower_edge_in_its_bin(cluster, axis, has_fault):
    report = cluster.run(create_script_settings(cluster, SCRIPT, **{
        "selection.parameters": {"axis": axis, "is_regular": has_fault}}))
    values = talvik.load_histograms(cluster.data_directory, 1)["edges"].values()
    assert {index: value for index, value in enumerate(values)
            if value != report["triggered"]} == {}
