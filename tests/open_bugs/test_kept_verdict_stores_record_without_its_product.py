"""After a storage outage, records have a path and lack its product.

Trigger: one fault: one of two storage nodes is down for 5 s (control: one of three). The selection
fires a path at every tenth call and adds the product with it, as examples/dijet does.
Expected: each stored event with that path has the product; or it is flagged.
Got: about 90% of the outage's records have the path, no product and no fragment. They count as
kept, their raw data is released, and no flag, alarm or audit finding shows it.
Cause: BlockSelector::handle_results (src/roles/filter/block_selector.cpp) combines the first call's
paths with the second call's products. The manual now advises against such a selection, but the
filter sees the mismatch, and could store the event whole and flagged.
"""

from harness import create_fault
from run_support import talvik

SCRIPT_TEXT = """
class Selection:
    paths = ["sample"]
    version = "1"

    def __init__(self, context):
        self.call_count = 0

    def select_event(self, event, output):
        self.call_count += 1
        if self.call_count % 10 == 0:
            output.fire_path("sample")
            output.add_product("jets", b"12345678")
"""


def test_store_product_of_fired_path(cluster, has_fault):
    script_path = cluster.directory / "sample.py"
    script_path.write_text(SCRIPT_TEXT)
    stream = {"name": "scouting", "sources": "none", "products": ["jets"], "reduce": "filter"}
    cluster.run({"selection.plugin": script_path, "selection.accept_fraction": None,
                 "selection.path": [{"name": "sample", "streams": ["scouting"]}],
                 "selection.stream": [stream], "cluster.storage_nodes": 2 if has_fault else 3,
                 "trigger.rate": "1kHz", "trigger.duration": "7s", "readout.outage_time": None},
                [create_fault("kill", "storage:1", "1s", "5s")])
    records = [event for event in talvik.Run(cluster.data_directory, 1) if event.reduced]
    empty_count = sum("jets" not in event.products for event in records)
    assert records and empty_count == 0, f"{empty_count} of {len(records)} records are empty"
