"""A Python selection cannot store some fields of a structured array, such as `jets[["pt", "eta"]]`.
Every such event gets selection_error, with a message that does not apply.

Trigger: plain use. The view's items end with padding. The control stores all fields.
Expected: no selection error. Got: "a product must be bytes, or an array without Python objects".
Cause: add_product (plugins/python/script_types.cpp) converts arrays through a memoryview, whose
format omits the trailing padding.
"""

from connector_support import create_script_settings
from selection_support import list_accepted

SCRIPT = """
import numpy as np

class Selection:
    paths = ["all"]

    def __init__(self, context):
        self.fields = context.parameters["fields"]

    def select_event(self, event, output):
        jets = np.zeros(3, [("pt", "<f4"), ("eta", "<f4"), ("phi", "<f4")])
        output.add_product("jets", jets[self.fields])
        output.fire_path("all")
"""


def test_store_fields_of_structured_array(cluster, has_fault):
    fields = ["pt", "eta"] if has_fault else ["pt", "eta", "phi"]
    cluster.run(create_script_settings(cluster, SCRIPT, **{
        "trigger.rate": "50Hz", "selection.parameters": {"fields": fields}}))
    accepted_events, event_count = list_accepted(cluster)
    assert len(accepted_events) == event_count
