"""A selection plug-in and queries that the reproductions of this directory share."""

import contextlib
import os
import subprocess

from harness import REPOSITORY
from namespaces import LIBC

# Path `even` fires for even event numbers, and path `third` for multiples of 3.
MODULO_SOURCE = r"""
#include <talvik/selection.h>
static void* create_instance(const talvik_selection_context* context, char* error, size_t size) {
  static int instance;
  return &instance;
}
static void destroy_instance(void* instance) {}
static int select_event(void* instance, const talvik_event* event,
                        talvik_selection_output* output) {
  if (event->event % 2 == 0) talvik_fire_path(output, 0);
  if (event->event % 3 == 0) talvik_fire_path(output, 1);
  return output->add_product(output, "number", &event->event, sizeof event->event);
}
const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2(void) {
  static const char* const path_names[] = {"even", "third"};
  static const talvik_selection_plugin_v2 plugin = {
      TALVIK_ABI_VERSION_2, sizeof plugin, "modulo", "1", create_instance, destroy_instance,
      select_event, 2, path_names};
  return &plugin;
}
"""


def compile_selection(path, source=MODULO_SOURCE, *options, language="c"):
    """Compiles `source` to the shared library `path`. `language` is "c" or "c++"."""
    compiler = ["cc"] if language == "c" else ["c++", "-std=c++17"]
    subprocess.run([*compiler, "-shared", "-fPIC", "-I", REPOSITORY / "include", "-o", path,
                    "-x", language, "-", "-x", "none", *options], input=source, text=True,
                   check=True)
    return path


def create_settings(library, **settings):
    """Returns the settings of a cluster that runs the selection `library`."""
    return {"selection.plugin": library, "selection.accept_fraction": None,
            "storage.segment_max_age": "500ms", **settings}


@contextlib.contextmanager
def mount_hung_file_system(directory):
    """Mounts a FUSE file system whose server never answers, as in a network outage."""
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        assert LIBC.mount(b"hung", os.fsencode(directory), b"fuse", 0, options.encode()) == 0
        yield
