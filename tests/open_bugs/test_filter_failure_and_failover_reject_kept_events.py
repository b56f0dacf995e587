"""While kept events wait for storage, a failure of their filter and a failover discard their
verdicts. The events are selected again, and a selection that is not deterministic can then reject
them. Their fragments are released, and nothing reports the loss.

Trigger: one of two storage nodes is down, and a path fires at random for 30% of the events. One of
three filters has restarted 3 s before the active manager is killed, or is paused at that time.
Control: no failover.
Expected: no event whose first call fired the path is rejected. Got: about a quarter of them.
Cause (by reading): until its batch is stored, a verdict is only in the memory of its filter and in
KeptVerdicts (src/roles/manager/scheduling/kept_verdicts.cpp). The manager gives it to no other node
after that filter's failure, and a new manager assigns the events without a silent filter's
reports."""

import pytest

from harness import create_fault

SCRIPT = """
import random
class Selection:
    paths = ["sample"]
    version = "1"
    def __init__(self, context):
        self.call_log_path = context.parameters["call_log_path"]
    def reinitialize_after_fork(self):
        random.seed()
    def select_event(self, event, output):
        is_kept = random.random() < 0.3
        with open(self.call_log_path, "a") as call_log:
            call_log.write(f"{event.number} {is_kept}\\n")
        if is_kept:
            output.fire_path("sample")
"""
SETTINGS = {"cluster.readouts": 2, "cluster.filters": 3, "fragments.mean_size": "32B",
            "selection.accept_fraction": None, "readout.outage_time": None,
            "trigger.rate": "1kHz", "trigger.duration": "11s", "trigger.luminosity_block": "2s"}
FILTER_FAULTS = {"restarted": create_fault("kill", "filter:0", at="5s", length="500ms"),
                 "paused": create_fault("pause", "filter:0", at="7500ms", length="3s")}


@pytest.mark.parametrize("filter_fault", FILTER_FAULTS)
def test_keep_first_verdict_after_filter_failure_and_failover(cluster, filter_fault, has_fault):
    script_path = cluster.directory / "selection.py"
    script_path.write_text(SCRIPT)
    call_log_path = cluster.directory / "calls.txt"
    faults = [create_fault("kill", "storage:1", at="1s", length="8500ms"),
              FILTER_FAULTS[filter_fault]]
    if has_fault:
        faults.append(create_fault("kill", "manager:leader", at="8s", length="1s"))
    cluster.run({**SETTINGS, "selection.plugin": script_path,
                 "selection.parameters": {"call_log_path": call_log_path}}, faults)
    first_verdicts = dict(line.split() for line in reversed(call_log_path.read_text().splitlines()))
    kept_rows = [row for row in cluster.read_outcomes() if first_verdicts[row["event"]] == "True"]
    lost_count = sum(row["outcome"] == "rejected" for row in kept_rows)
    # The filter's failure may precede the report of its last calls.
    assert lost_count < 50, f"{lost_count} of {len(kept_rows)} kept events were rejected"
