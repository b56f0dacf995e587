"""A selection that runs as a program of its own also runs in a worker."""

import re
import resource
import subprocess

import pytest

from harness import REPOSITORY
from selection_support import list_accepted

# Written against the C interface, so that an exception reaches the worker's own runtime.
SELECTION_TEMPLATE = """
#include <dlfcn.h>
#include <talvik/plugin.h>
#include <unistd.h>
#include <cstring>
#include <stdexcept>
%s
static void* create_instance(const talvik_plugin_context*, char*, size_t) { return new int; }
static int select_event(void*, const talvik_event* event, uint64_t* paths) {
  %s;
  *paths = event->event %% 10 == 0;
  return 0;
}
extern "C" const talvik_selection_plugin* talvik_get_selection_plugin() {
  static const char* const path_names[] = {"tenth"};
  static const talvik_selection_plugin plugin = {
      TALVIK_ABI_VERSION, "runtime", "1", 1, path_names, create_instance, [](void*) {},
      select_event};
  return &plugin;
}
"""


def compile_library(path, source, *options):
    subprocess.run(["c++", "-shared", "-fPIC", "-I", REPOSITORY / "include", "-o", path,
                    "-x", "c++", "-", "-x", "none", *options], input=source, text=True, check=True)
    return path


def create_settings(cluster, declarations, statement, *options):
    library = compile_library(cluster.directory / "libselection.so",
                              SELECTION_TEMPLATE % (declarations, statement), *options)
    return {"selection.plugin": library, "selection.accept_fraction": None}


def check_verdicts(cluster, settings):
    cluster.run(settings)
    accepted, event_count = list_accepted(cluster)
    assert event_count > 0 and accepted == list(range(0, event_count, 10))


def build_newer_runtime(directory, name, archive, new_version):
    """Links the system's static `archive` into the library `name`, with one further version."""
    system_path = subprocess.check_output(["c++", f"-print-file-name={name}"], text=True).strip()
    symbols = subprocess.check_output(["nm", "-D", "--defined-only", system_path], text=True)
    names_by_version = {new_version: ["get_runtime_release"]}
    for symbol, version in re.findall(r" (\w+)@@(\S+)", symbols):
        names_by_version.setdefault(version, []).append(symbol)
    (directory / "versions.map").write_text("".join(
        f"{version} {{ global: {'; '.join(names)}; }};\n"
        for version, names in names_by_version.items()))
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-Wl,--whole-archive",
                    f"-l:{archive}", "-Wl,--no-whole-archive,--version-script=versions.map",
                    f"-Wl,-soname={name}", "-lm", "-o", name], cwd=directory, check=True,
                   input="int get_runtime_release(void) { return 99; }", text=True)
    return directory / name


def test_use_cpp_runtime_from_run_path_and_catch_its_exceptions(cluster):
    runtime = build_newer_runtime(cluster.directory, "libstdc++.so.6", "libstdc++.a",
                                  "GLIBCXX_3.4.99")
    cluster.run(create_settings(
        cluster, 'extern "C" int get_runtime_release();',
        'if (event->event == get_runtime_release()) throw std::range_error("no track")',
        runtime, f"-Wl,-rpath,{cluster.directory}"))
    assert [row["event"] for row in cluster.read_outcomes() if row["flags"]] == ["99"]
    logs = "".join(path.read_text() for path in cluster.data_directory.glob("logs/filter-*"))
    assert "select threw: no track" in logs and "replacing" not in logs


def test_export_symbols_of_dependencies_to_extension_modules(cluster):
    interpreter = compile_library(cluster.directory / "libinterpreter.so",
                                  "int get_version() { return 3; }")
    module = compile_library(cluster.directory / "module.so",
                             "int get_version(); int version = get_version();")
    check_verdicts(cluster, create_settings(
        cluster, "int get_version();",
        f'if (get_version() != 3 || !dlopen("{module}", RTLD_NOW)) return 1', interpreter))


def test_load_dependency_with_large_static_thread_local_storage(cluster):
    allocator = compile_library(
        cluster.directory / "liballocator.so",
        "thread_local char cache[100000]; char* get_cache() { return cache; }",
        "-ftls-model=initial-exec")
    check_verdicts(cluster, {"selection.slots": 2, "selection.worker_threads": 2, **create_settings(
        cluster, "char* get_cache();", "++get_cache()[99999]", allocator)})


def test_give_each_thread_a_large_stack_without_a_stack_limit(cluster):
    old_limits = resource.getrlimit(resource.RLIMIT_STACK)
    if old_limits[1] != resource.RLIM_INFINITY:
        pytest.skip("the stack has a hard limit")
    settings = create_settings(cluster, "", "volatile char hits[32 << 20]; "
                               "for (size_t index = sizeof hits; index > 0; index -= 4096) "
                               "hits[index - 1] = 1")
    resource.setrlimit(resource.RLIMIT_STACK, (resource.RLIM_INFINITY,) * 2)
    try:
        check_verdicts(cluster, {**settings, "selection.slots": 4, "selection.worker_threads": 4})
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, old_limits)


def test_allow_long_initialization_in_first_event(cluster):
    # The launcher gives up on a cluster after 35 s without progress.
    settings = create_settings(cluster, "", "static const int is_initialized = sleep(40)")
    check_verdicts(cluster, {**settings, "selection.timeout": "3s", "storage.timeout": "1s",
                             "manager.source_timeout": "1s", "selection.spare_workers": 0})


def test_load_selection_that_does_not_link_its_runtime(cluster):
    """`cc -shared` links neither the math library nor the C++ runtime, and reports no error."""
    check_verdicts(cluster, create_settings(cluster, "#include <cmath>",
                                            "if (std::cos(event->event) > 1) return 1",
                                            "-nodefaultlibs", "-lc"))
