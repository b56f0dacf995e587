"""If the file system of one of `selection.files` hangs on one filter host, the events in that
filter's slots get no outcome, no luminosity block closes, and the run cannot stop.

Trigger: one fault. A network file system stops answering on 1 of 2 filter hosts.
Expected: the events time out or go to the healthy filter. Got: 20 s after `ctl stop`, with a
timeout of 1 s, the run is still draining. The control has the same mount on a directory that
nothing reads.
Cause: src/plugin/worker/slot_runner.cpp calls stat(2) in the state kClaimed, which has no timeout
(src/plugin/selection/task_scheduler.cpp), and the manager never hedges a live filter's slots.
"""

import contextlib
import time

from modulo_selection import compile_selection, create_settings, mount_hung_file_system
from namespaces import enter_namespace, require_feature, run_tool
from run_support import NO_RESTARTS, start_run


def test_decide_events_of_filter_with_hung_file(cluster, has_fault):
    model_directory, other_directory = cluster.directory / "models", cluster.directory / "other"
    model_directory.mkdir()
    other_directory.mkdir()
    (model_directory / "tagger.onnx").write_text("weights")
    cluster.up(create_settings(compile_selection(cluster.directory / "libmodulo.so"), **{
        **NO_RESTARTS, "selection.files": [model_directory / "tagger.onnx"],
        "selection.timeout": "1s", "trigger.rate": "2kHz"}))
    cluster.kill_nodes("filter:0")
    with contextlib.ExitStack() as stack:
        with enter_namespace("mnt"):  # The mount table of the host of filter:0.
            require_feature(run_tool("mount", "--make-rprivate", "/"))
            cluster.start_node("filter:0")
            start_run(cluster)
            cluster.wait_for_status(lambda status: status["filters"][0]["decided_events"] > 100)
            stack.enter_context(
                mount_hung_file_system(model_directory if has_fault else other_directory))
        time.sleep(5)
        result = cluster.control("stop", "--timeout", "20s", check=False)
        status = cluster.wait_for_status(bool)
    assert result.returncode == 0, (
        {key: status[key] for key in ("state", "in_flight", "decided_below", "triggered",
                                      "luminosity_blocks")},
        [(alarm["code"], alarm["message"]) for alarm in status["alarms"]])
