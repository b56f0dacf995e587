"""An installed program, and a source with scripted calls."""

import shutil
import subprocess

import harness
from harness import REPOSITORY

CURRENT_PROGRAM = harness.BINARY
NEXT_PROGRAM = CURRENT_PROGRAM.parents[1] / "next_release/bin/talvik"
SOURCE_TEXT = """
#define talvik_get_source_plugin_v2 get_echo_plugin
#include "echo_source.c"
#undef talvik_get_source_plugin_v2
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static void* create_device(const talvik_source_context* context, char* error, size_t capacity) {
  %s
  return create_source(context, error, capacity);
}
static void destroy_device(void* instance) {
  %s
  free(instance);
}
static size_t read_device(void* instance, const talvik_fragment_batch* batch, int64_t now_ns) {
  talvik_fragment_batch limited_batch = *batch;
  %s
  return read_fragments(instance, &limited_batch, now_ns);
}
const talvik_source_plugin_v2* talvik_get_source_plugin_v2(void) {
  static talvik_source_plugin_v2 plugin;
  plugin = *get_echo_plugin();
  plugin.create = create_device;
  plugin.destroy = destroy_device;
  plugin.read_fragments = read_device;
  return &plugin;
}
"""


def build_source_plugin(directory, create_code="", destroy_code="", read_code=""):
    """Returns the library of tests/plugins/echo_source.c, with C code before three of its calls."""
    source_path, library_path = directory / "source.c", directory / "libsource.so"
    source_path.write_text(SOURCE_TEXT % (create_code, destroy_code, read_code))
    subprocess.run(["cc", "-shared", "-fPIC", "-DTABLE_SIZE=sizeof kPlugin", source_path,
                    f"-I{REPOSITORY}/include", f"-I{REPOSITORY}/tests/plugins", "-o", library_path],
                   check=True)
    return library_path


def replace_file(source, path):
    """As dpkg does, so that the processes that run the old file keep it."""
    subprocess.run(["strip", "-o", path.with_suffix(".new"), source], check=True)
    path.with_suffix(".new").replace(path)


def install_program(cluster, monkeypatch):
    """Returns the path of an installed copy of the program, with which `cluster` runs."""
    prefix = cluster.directory / "prefix"
    shutil.copytree(CURRENT_PROGRAM.parents[1] / "lib/talvik", prefix / "lib/talvik",
                    ignore=shutil.ignore_patterns("tests", "talvik-export"))
    (prefix / "bin").mkdir()
    replace_file(CURRENT_PROGRAM, prefix / "bin/talvik")
    monkeypatch.setattr("harness.BINARY", prefix / "bin/talvik")
    return prefix / "bin/talvik"


def count_incomplete_events(cluster):
    """Stops the run, and returns its number of incomplete events."""
    cluster.control("stop", "--timeout", "60s")
    return cluster.wait_for_status(bool)["incomplete"]
