"""`talvik compare` gives each kept event the mean size of its outcome record, so the data rate of a
path that keeps large or small events is wrong.

Trigger: plain use: paths `large` and `small` that depend on the event's size, as in the guide. The
control's paths depend on the event number.
Expected: the sizes of the stored events, within 5%. Got: rates that are pulled towards the mean.
Cause: add_kept_events (run_comparison.cpp) divides payload_bytes by event_count.
"""

import pytest

from connector_support import create_script_settings
from run_support import talvik
from transfer_support import read_report

SCRIPT = """
class Selection:
    paths = ["large", "small"]

    def __init__(self, context):
        self.uses_size = context.parameters["uses_size"]

    def select_event(self, event, output):
        size = sum(fragment.size for fragment in event.fragments)
        if size > 1400 if self.uses_size else event.number % 7 == 0:
            output.fire_path("large")
        if size < 700 if self.uses_size else event.number % 7 == 1:
            output.fire_path("small")
"""


def test_give_data_rate_of_kept_events(cluster, has_fault):
    cluster.run(create_script_settings(cluster, SCRIPT, **{
        "trigger.rate": "5kHz", "selection.parameters": {"uses_size": has_fault}}))
    comparison = read_report(cluster, "compare", cluster.data_directory, "--run", 1,
                             "--reference", 1)
    events = list(talvik.Run(cluster.data_directory, 1))
    reported_sizes, stored_sizes = {}, {}
    for name, path in comparison["run"]["paths"].items():
        sizes = [sum(32 + fragment.size for fragment in event.fragments)
                 for event in events if name in event.paths]
        stored_sizes[name] = sum(sizes) / len(sizes)
        reported_sizes[name] = path["bytes_per_s"] / path["kept_hz"]
    assert reported_sizes == pytest.approx(stored_sizes, rel=0.05)
