"""`talvik runs` gives 0% dead time and no vetoes for an open run that has been busy for most of its
time.

Trigger: one fault: the filters stall, so that no further luminosity block is decided. In plain use
the figure lags by up to one block, while `triggered` in the same row is current.
Expected: about the dead time of `talvik status` and `talvik summary`. Got: 0 for as long as the
stall lasts.
Cause: src/service/data/shift_queries.cpp adds only the decided blocks, and omits the committed
totals of the pending and the open block.
"""

import contextlib

import pytest

from run_support import query_json, start_run


def test_runs_lists_no_dead_time_during_stall(cluster, has_fault):
    cluster.up({"trigger.duration": None, "readout.buffer_size": "1MB"})
    start_run(cluster, 500)
    with cluster.pause_nodes("filter:0", "filter:1") if has_fault else contextlib.nullcontext():
        status = cluster.wait_for_status(lambda status: status["run_time_s"] > 12)
        listed = query_json(cluster, "runs")[0]
    assert listed["dead_time_fraction"] == pytest.approx(status["dead_time_fraction"], abs=0.2), (
        listed, status["vetoed"])
