"""I4: a source's `create` waits 1.5 s for a device that is ready only 12 s after the boot.

The script applies the restart rule of the packaged unit to `talvik up --foreground`, so the
readouts must start once the device is ready. In the control, `create` fails without waiting.
"""

import re
import subprocess
import threading
import time
from pathlib import Path

from launched_cluster import IS_CONTROL, PROGRAM, Cluster, run_test, wait_until

SOURCE = """
#include <stdio.h>
#include <unistd.h>
#include "talvik/plugin.h"
static int instance;
static void* create(const talvik_plugin_context* context, char* error, size_t capacity) {
  if (access(DEVICE_PATH, F_OK) == 0) return &instance;
  usleep(TIMEOUT_US);
  snprintf(error, capacity, "the device is not ready");
  return NULL;
}
static void destroy(void* self) {}
static void add_triggers(void* self, const talvik_trigger* triggers, size_t count, int64_t now) {}
static int read_fragment(void* self, talvik_fragment_header* fragment, int64_t now) { return 0; }
const talvik_source_plugin* talvik_get_source_plugin(void) {
  static const talvik_source_plugin table = {
      TALVIK_ABI_VERSION, "device", "1", create, destroy, add_triggers, read_fragment};
  return &table;
}
"""


def run_service(command, exit_statuses):
    unit = Path("packaging/systemd/talvik.service.in").read_text()
    final_statuses = " ".join(["0", *re.findall(r"(?m)^RestartPreventExitStatus=(.*)", unit)])
    while True:
        exit_statuses.append(subprocess.run(command).returncode)
        if str(exit_statuses[-1]) in final_statuses.split():
            return
        time.sleep(float(re.search(r"RestartSec=(\d+)", unit)[1]))


def check_boot(directory):
    device_path, library_path = directory / "device", directory / "source.so"
    flags = ["-shared", "-fPIC", "-Iinclude", f'-DDEVICE_PATH="{device_path}"']
    flags.append(f"-DTIMEOUT_US={0 if IS_CONTROL else 1500000}")
    subprocess.run(
        ["cc", *flags, "-xc", "-", "-o", library_path], input=SOURCE.encode(), check=True
    )
    hosts = [["manager", "etcd", "trigger", "storage:0", "filter"], ["storage:1", "readout"]]
    cluster = Cluster(directory, {"fragments.plugin": str(library_path)}, hosts)
    for key in ("fragments.mean_size", "selection.accept_fraction"):
        del cluster.settings[key]
    cluster.write_config()
    cluster.run_launcher("up", 0, check=True)
    exit_statuses = []
    command = [PROGRAM, "up", cluster.source_path, "--host", "127.0.1.2", "--foreground"]
    threading.Thread(target=run_service, args=(command, exit_statuses), daemon=True).start()
    time.sleep(12)
    device_path.touch()
    is_ready = wait_until(lambda: cluster.get_status().get("ready"), 20)
    alarms = [alarm["message"] for alarm in cluster.get_status().get("alarms", [])]
    return not is_ready, (
        f"expected a ready cluster once the device exists; got is_ready={bool(is_ready)}, "
        f"exit_statuses={exit_statuses}, alarms={alarms}"
    )


run_test(check_boot)
