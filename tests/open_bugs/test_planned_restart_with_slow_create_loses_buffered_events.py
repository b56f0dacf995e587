"""`talvik ctl restart` of a healthy readout process loses its buffered events if the plug-ins'
`create` calls together take longer than `manager.source_timeout`. The command reports success.

Trigger: plain use. One process has 40 sources, and each `create` takes 150 ms (control: 10 ms). The
farm has a backlog, as after an outage. Without one, only the events in flight are lost.
Expected: the triggers stay held and the events wait, because the buffer survives the restart. Got:
the manager declares the 40 sources down after 5 s, and stores every waiting event without them. The
new process then finds all those fragments in its buffer, and frees them.
Cause: SourceMonitor times out a readout that has announced its exit (TriggerCredit::is_leaving) or
that the RestartCoordinator is restarting, like a dead one. The coordinator also restarts a readout
without waiting for the outcomes of its events, and src/node/readout_process.cpp creates all
plug-ins in turn before it serves the recovered buffer.
"""

import subprocess

from harness import REPOSITORY
from run_support import start_run, stop_run

SOURCE_COUNT = 40
PLUGIN_TEXT = """
#include <unistd.h>
#define talvik_get_source_plugin_v2 get_echo_plugin
#define TABLE_SIZE sizeof(talvik_source_plugin_v2)
#include "echo_source.c"
#undef talvik_get_source_plugin_v2
static void* create_slowly(const talvik_source_context* context, char* error, size_t capacity) {
  usleep(CREATE_TIME_US);
  return create_source(context, error, capacity);
}
const talvik_source_plugin_v2* talvik_get_source_plugin_v2(void) {
  static talvik_source_plugin_v2 plugin;
  plugin = *get_echo_plugin();
  plugin.create = create_slowly;
  return &plugin;
}
"""


def build_plugin(directory, create_time_us):
    path = directory / "slow_source.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DCREATE_TIME_US={create_time_us}",
                    f"-I{REPOSITORY}/include", f"-I{REPOSITORY}/tests/plugins", "-o", path,
                    "-xc", "-"], input=PLUGIN_TEXT, text=True, check=True)
    return path


def test_keep_buffered_events_across_planned_restart(cluster, has_fault):
    cluster.up({"fragments.plugin": build_plugin(cluster.directory, 150000 if has_fault else 10000),
                "cluster.readouts": SOURCE_COUNT, "cluster.sources_per_process": SOURCE_COUNT,
                "trigger.duration": None, "trigger.rate": "100Hz", "selection.extra_time": "15ms",
                "selection.extra_time_mode": "sleep", "manager.source_timeout": None,
                "readout.outage_time": None})
    start_run(cluster)
    with cluster.pause_nodes("filter:0", "filter:1"):
        cluster.wait_for_status(lambda status: status["in_flight"] > 300)
    cluster.wait_for_events(10)
    cluster.control("restart", "readout:0")
    status = stop_run(cluster)
    assert status["incomplete"] == 0
