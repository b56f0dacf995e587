"""In an outage of storage, the manager discards every verdict "accepted" and selects that event
again later, while it commits every verdict "rejected" at once. A path that depends on a counter or
a random number, such as a zero-bias path, then keeps p * p of the events instead of p. The
luminosity blocks stay good, and nothing reports the loss.

Trigger: one fault. One of two storage nodes is down for 7 s (control: one of three).
Expected: a path that fires at every tenth call keeps a tenth of the events. Got: it keeps a
hundredth of the events of the outage. No filter has failed, so no retry is due.
Cause: Scheduler::defer_kept_events (src/roles/manager/scheduling/scheduler.cpp) cancels the
attempt, and forgets that its events were accepted and by which paths. The hedge of a kept event
that waits for storage has the same effect. In place of 904 kept events, one run each had 672 (syncs
of 1.5 s), 643 (two of four filters cut off from storage) and 646 (seven restarts of 300 ms of one
of two storage nodes).
"""

import subprocess

from harness import REPOSITORY, create_fault

PLUGIN_TEXT = """
#include <stdlib.h>
#include <talvik/plugin.h>
static void* create_counter(const talvik_plugin_context* context, char* error, size_t capacity) {
  return calloc(1, sizeof(uint64_t));
}
static int select_event(void* call_count, const talvik_event* event, uint64_t* paths) {
  *paths = ++*(uint64_t*)call_count % 10 == 0;
  return 0;
}
const talvik_selection_plugin* talvik_get_selection_plugin(void) {
  static const char* const names[] = {"zero_bias"};
  static const talvik_selection_plugin plugin = {
      TALVIK_ABI_VERSION, "zero_bias", "1", 1, names, create_counter, free, select_event};
  return &plugin;
}
"""


def test_keep_accepted_events_through_storage_outage(cluster, has_fault):
    plugin_path = cluster.directory / "zero_bias.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-I{REPOSITORY}/include", "-o", plugin_path,
                    "-xc", "-"], input=PLUGIN_TEXT, text=True, check=True)
    report = cluster.run({"selection.plugin": plugin_path, "selection.accept_fraction": None,
                          "cluster.storage_nodes": 2 if has_fault else 3,
                          "trigger.rate": "1kHz", "trigger.duration": "9s",
                          "readout.outage_time": None},
                         [create_fault("kill", "storage:1", "1s", "7s")])
    assert report["incomplete"] == 0
    assert report["accepted"] > 0.08 * report["triggered"]
