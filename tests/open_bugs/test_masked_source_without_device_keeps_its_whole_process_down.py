"""If `create` fails for one masked source, its readout process does not start. The healthy sources
of that process lose their buffered events, and the run stays held.

Trigger: one fault. The device of source 2 fails, and the operator masks it. Later the process of
sources 0-3 restarts after SIGTERM (control: each source has its own process, and all restart).
Expected: sources 0, 1 and 3 return with their buffers, and the run continues without source 2. Got:
all four sources are declared down after 5 s, their waiting events are stored without them, and no
further trigger fires. Only a new `sources_per_process` on all hosts brings the three back.
Cause: src/node/readout_process.cpp lets the exception of one create_plugin_source end the process.
"""

import signal
import subprocess
import time

from harness import REPOSITORY
from run_support import start_run

PLUGIN_TEXT = """
#include <unistd.h>
#define talvik_get_source_plugin_v2 get_echo_plugin
#define TABLE_SIZE sizeof(talvik_source_plugin_v2)
#include "echo_source.c"
#undef talvik_get_source_plugin_v2
static void* open_device(const talvik_source_context* context, char* error, size_t capacity) {
  if (context->source != 2 || access(FAULT_PATH, F_OK) != 0)
    return create_source(context, error, capacity);
  snprintf(error, capacity, "the device does not answer");
  return NULL;
}
const talvik_source_plugin_v2* talvik_get_source_plugin_v2(void) {
  static talvik_source_plugin_v2 plugin;
  plugin = *get_echo_plugin();
  plugin.create = open_device;
  return &plugin;
}
"""


def test_restart_healthy_sources_beside_masked_one_without_device(cluster, has_fault):
    plugin_path, fault_path = cluster.directory / "source.so", cluster.directory / "device_fault"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DFAULT_PATH="{fault_path}"',
                    f"-I{REPOSITORY}/include", f"-I{REPOSITORY}/tests/plugins", "-o", plugin_path,
                    "-xc", "-"], input=PLUGIN_TEXT, text=True, check=True)
    cluster.up({"fragments.plugin": plugin_path, "trigger.duration": None,
                "cluster.sources_per_process": 4 if has_fault else 1, "trigger.rate": "100Hz",
                "selection.extra_time": "15ms", "selection.extra_time_mode": "sleep",
                "manager.source_timeout": None, "readout.outage_time": None})
    cluster.control("mask", "2")
    start_run(cluster)
    fault_path.touch()
    with cluster.pause_nodes("filter:0", "filter:1"):
        cluster.wait_for_status(lambda status: status["in_flight"] > 200)
    for source in range(1 if has_fault else 4):
        cluster.signal_node(f"readout:{source}", signal.SIGTERM)
    time.sleep(10)  # Twice manager.source_timeout.
    status = cluster.wait_for_status(bool)
    down_sources = [source for source, report in enumerate(status["readouts"])
                    if source != 2 and report["down"]]
    assert down_sources == [], f"incomplete={status['incomplete']} in_flight={status['in_flight']}"
