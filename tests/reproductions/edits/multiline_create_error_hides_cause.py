"""I4: a source's `create` fails with an error of two lines. `talvik run` and `up` must exit with
status 2 and name the cause. In the control, the error has one line."""

import subprocess

from launched_cluster import IS_CONTROL, Cluster, run_test

CAUSE = "the device is not ready"
SOURCE = """
#include <stdio.h>
#include "talvik/plugin.h"
static void* create(const talvik_plugin_context* context, char* error, size_t capacity) {
  snprintf(error, capacity, ERROR_TEXT);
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


def check_exit_status(directory):
    error_text = CAUSE + ("; " if IS_CONTROL else r"\n") + "check its cable"
    library_path = directory / "source.so"
    command = ["cc", "-shared", "-fPIC", "-Iinclude", "-xc", "-", "-o", library_path]
    command += [f'-DERROR_TEXT="{error_text}"']
    subprocess.run(command, input=SOURCE.encode(), check=True)
    cluster = Cluster(directory, {"fragments.plugin": str(library_path)})
    results = []
    for name in ("run", "up") * 3:
        result = cluster.run_launcher(name, 0)
        results.append((name, result.returncode, CAUSE in result.text))
    print(result.text)
    return any(result[1:] != (2, True) for result in results), (
        f"expected exit_status=2 and has_cause=True for each command; got {results}"
    )


run_test(check_exit_status)
