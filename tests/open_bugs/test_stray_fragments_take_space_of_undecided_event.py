"""Stray fragments take the space of an undecided event, and the run can never go on or stop.

Trigger: one fault: a front end sends 15 MB/s of fragments with an implausible number, without any
trigger. The free space is less than it sends while one kept event takes 4 s in the selection.
Expected: the flood causes dead time, and after a mask the run stops. Got: the disks are full, with
no closed block to prune. Neither `mask` nor `stop` ends the stall.
Cause: StorageMonitor::get_trigger_limit reserves the space of undecided events only against further
triggers. RawFragmentSender::send_due_batch writes whenever two nodes are writable, and its batches
are pruned only after the open block, which waits for the event that no longer fits.
"""

import time

from detector_support import run_command
from harness import REPOSITORY
from run_support import ONE_MANAGER, start_run
from transfer_support import PRUNE, count_pruned_blocks

DISK_SIZE_BYTES = 20_000_000
SCRIPT_TEXT = """
import time
class Selection:
    paths = ["tenth"]
    version = "1"

    def __init__(self, context):
        pass

    def select_event(self, event, output):
        if event.number == 200:
            time.sleep(4)
        if event.number % 10 == 0:
            output.fire_path("tenth")
"""
PLUGIN_TEXT = """
#include <dlfcn.h>
#include <talvik/source.h>
static void (*set_checksum)(talvik_fragment_header*);
static talvik_fragment_header stray;
static int64_t stray_time_ns;
// Source 0 of examples/udp_detector, with a stray fragment for each INTERVAL_NS.
const talvik_source_plugin_v2* talvik_get_source_plugin_v2() {
  static const auto* inner = reinterpret_cast<const talvik_source_plugin_v2* (*)()>(
      dlsym(dlopen(LIBRARY_PATH, RTLD_NOW), "talvik_get_source_plugin_v2"))();
  static talvik_source_plugin_v2 plugin = *inner;
  plugin.create = [](const talvik_source_context* context, auto... arguments) {
    set_checksum = context->set_checksum;
    return inner->create(context, arguments...);
  };
  plugin.read_fragments = [](void* instance, const talvik_fragment_batch* batch, int64_t now_ns) {
    size_t count = inner->read_fragments(instance, batch, now_ns);
    if (count > 0 && stray.run == 0 && batch->fragments[0]->source == 0) {
      stray = *batch->fragments[0];
      stray.event = uint64_t{1} << 40;
      stray.payload_size = PAYLOAD_SIZE;
      stray_time_ns = now_ns;
    }
    if (count > 0 || stray.run == 0 || now_ns < stray_time_ns + INTERVAL_NS) return count;
    stray_time_ns += INTERVAL_NS;
    if (stray_time_ns < now_ns - 100'000'000) stray_time_ns = now_ns;
    ++stray.trigger_time_ns;
    batch->fragments[0] = reinterpret_cast<talvik_fragment_header*>(batch->buffers[0].data);
    *batch->fragments[0] = stray;
    set_checksum(batch->fragments[0]);
    return size_t{1};
  };
  return &plugin;
}
"""


def test_stop_run_after_flood(mounts, cluster, detector, start_transfer, tmp_path, has_fault):
    library_path = cluster.directory / "libstray.so"
    run_command("c++", "-std=c++20", "-shared", "-fPIC", "-I", REPOSITORY / "include", "-o",
                library_path, "-DINTERVAL_NS=2000000",
                f"-DPAYLOAD_SIZE={30000 if has_fault else 8}",
                f'-DLIBRARY_PATH="{detector.build_directory}/libudp_source.so"', "-xc++", "-",
                "-ldl", input=PLUGIN_TEXT)
    script_path = cluster.directory / "slow.py"
    script_path.write_text(SCRIPT_TEXT)
    settings = {**detector.start(), **ONE_MANAGER, "fragments.plugin": library_path,
                "trigger.duration": None, "trigger.luminosity_block": "2s",
                "selection.plugin": script_path, "selection.accept_fraction": None,
                "fragments.max_size": "32kB", "manager.source_timeout": "2s",
                "storage.reserved_space": "2MB", "storage.segment_max_age": "500ms"}
    cluster.up(settings)
    cluster.down()
    for index in range(2):
        mounts.mount_tmpfs(cluster.data_directory / f"storage-{index}", DISK_SIZE_BYTES)
    cluster.up(settings)
    start_transfer(tmp_path / "tier-0", *PRUNE)
    start_run(cluster, 20)
    time.sleep(8)
    cluster.control("mask", 0)
    cluster.control("stop", "--no-wait")
    deadline = time.monotonic() + 30
    while (status := cluster.wait_for_status(bool))["state"] != "stopped":
        assert time.monotonic() < deadline, (
            f"state={status['state']} with {count_pruned_blocks(cluster)} pruned blocks: "
            f"{[alarm['message'] for alarm in status['alarms']]}")
        time.sleep(0.5)
