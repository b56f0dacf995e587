"""A source plug-in whose `create` fails while the file `device` is absent."""

import subprocess

from launched_cluster import Cluster

SOURCE = """
#include <stdio.h>
#include <unistd.h>
#include "talvik/plugin.h"
static int instance;
static void* create(const talvik_plugin_context* context, char* error, size_t capacity) {
  if (access(DEVICE_PATH, F_OK) == 0) return &instance;
  FAILURE_STATEMENT;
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


def create_cluster(directory, failure_statement="", settings=None):
    """The plug-in executes the C code `failure_statement` before it returns its error."""
    library_path = directory / "source.so"
    flags = ["-shared", "-fPIC", "-Iinclude", f'-DDEVICE_PATH="{directory}/device"']
    flags.append(f"-DFAILURE_STATEMENT={failure_statement}")
    subprocess.run(
        ["cc", *flags, "-xc", "-", "-o", library_path], input=SOURCE.encode(), check=True
    )
    cluster = Cluster(directory, {"fragments.plugin": str(library_path)} | (settings or {}))
    for key in ("fragments.mean_size", "selection.accept_fraction"):
        del cluster.settings[key]
    cluster.write_config()
    return cluster
