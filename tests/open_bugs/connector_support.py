"""A Python selection and an XRootD server that the reproductions of this directory share."""

from run_support import ONE_MANAGER
from test_xrootd import server  # noqa: F401

SMALL_CLUSTER = {**ONE_MANAGER, "cluster.readouts": 2, "cluster.filters": 1,
                 "storage.segment_max_age": "500ms"}
HISTOGRAM_SCRIPT = """
class Selection:
    paths = ["tenth"]

    def __init__(self, context):
        self.remainders = context.book_histogram("remainder", "", ("remainder", 10, 0, 10))

    def select_event(self, event, output):
        output.fill_histogram(self.remainders, event.number % 10)
        if event.number % 10 == 0:
            output.fire_path("tenth")
"""


def create_script_settings(cluster, source=HISTOGRAM_SCRIPT, **settings):
    """Returns the settings of a small cluster whose selection is the Python script `source`."""
    path = cluster.directory / "selection.py"
    path.write_text(source)
    return {**SMALL_CLUSTER, "selection.plugin": path, "selection.accept_fraction": None,
            "selection.spare_workers": 0, **settings}
