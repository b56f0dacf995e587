"""If `load_conditions` or `select` hangs in an uninterruptible system call on one filter, as on a
FUSE file system such as CVMFS, its event gets no outcome and the run cannot stop.

Trigger: one fault. The server of the conditions' file system takes a request and never answers it.
Expected: `selection_error` after `conditions_timeout` (1 s), or a verdict of the healthy filter.
Got: 20 s after `ctl stop` the run is still draining. In the control, SIGKILL can end the call.
Cause: src/plugin/selection/worker_group.cpp only sends SIGKILL, and the event fails when the worker
has exited (task_scheduler.cpp). The manager never hedges a live filter's slots.
"""

import os
import struct
import threading
import time

from modulo_selection import MODULO_SOURCE, compile_selection, create_settings
from namespaces import LIBC
from run_support import start_run

# Only filter:0 reads its conditions from CONDITIONS_PATH, in luminosity block 2.
LOADING_SOURCE = "#include <unistd.h>\nstatic unsigned filter_index;\n" + MODULO_SOURCE.replace(
    "  static int instance;",
    "  static int instance;\n  filter_index = context->filter_index;").replace(
    "const talvik_selection_plugin_v2* talvik_get", r"""
static int load_conditions(void* instance, talvik_conditions* conditions, char* error,
                           size_t size) {
  if (filter_index == 0 && conditions->luminosity_block == 2) access(CONDITIONS_PATH, R_OK);
  return TALVIK_OK;
}
const talvik_selection_plugin_v2* talvik_get""").replace(
    "2, path_names}", "2, path_names, NULL, NULL, load_conditions}")


def accept_request(descriptor):
    """Completes the FUSE handshake, and then reads one request without answering it."""
    unique = struct.unpack_from("<8xQ", os.read(descriptor, 1 << 20))[0]
    os.write(descriptor, struct.pack("<IiQIIIIHHI", 40, 0, unique, 7, 22, 0, 0, 0, 0, 4096))
    os.read(descriptor, 1 << 20)


def test_fail_event_of_unkillable_worker(cluster, mounts, has_fault):
    directory = cluster.directory / "conditions"
    directory.mkdir()
    library = compile_selection(cluster.directory / "libloading.so", LOADING_SOURCE,
                                f'-DCONDITIONS_PATH="{directory}/pedestals"')
    cluster.up(create_settings(library, **{"selection.conditions_timeout": "1s"}))
    cluster.control("drain", "1")
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        assert LIBC.mount(b"hung", os.fsencode(directory), b"fuse", 0, options.encode()) == 0
        if has_fault:
            threading.Thread(target=accept_request, args=[device.fileno()], daemon=True).start()
        start_run(cluster)
        cluster.wait_for_status(lambda status: status["run_time_s"] > 1.2)
        cluster.control("undrain", "1")
        time.sleep(3)
        result = cluster.control("stop", "--timeout", "20s", check=False)
        status = cluster.wait_for_status(bool)
    mounts.unmount_disk(directory)
    assert result.returncode == 0, {key: status[key] for key in (
        "state", "in_flight", "decided_below", "triggered", "luminosity_blocks")}
