"""A change of the menu, or a refused one, leaves a cluster that can take the next run."""

import shutil

from harness import REPOSITORY, format_toml
from run_support import ONE_MANAGER, query_json, start_run, take_run
from selection_support import compile_library, find_plugin, install_library, stop_run

OPEN_RUN = {**ONE_MANAGER, "trigger.duration": None}
PLUGIN_RUN = {**OPEN_RUN, "selection.accept_fraction": None}
# Its version is the contents of the file $TALVIK_TEST_CALIBRATION.
CALIBRATED_SELECTION = """
#include <stdio.h>
#include <stdlib.h>
#include <talvik/selection.h>
static char version[64];
static void* create(const talvik_selection_context* context, char* error, size_t capacity) {
  return fgets(version, sizeof version, fopen(getenv("TALVIK_TEST_CALIBRATION"), "r"));
}
static void destroy(void* instance) {}
static int select_event(void* instance, const talvik_event* event, talvik_selection_output* out) {
  return TALVIK_OK;
}
static void describe(void* instance, talvik_selection_description* description) {
  description->version = version;
}
const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2(void) {
  static const char* const names[] = {"jet"};
  static const talvik_selection_plugin_v2 plugin = {
      TALVIK_ABI_VERSION_2, sizeof plugin, "calibrated", "1", create, destroy, select_event, 1,
      names, .describe = describe};
  return &plugin;
}
"""


def read_menu(cluster, run):
    return query_json(cluster, "summary", "--run", run)["runs"][0]["menu"]


def test_take_a_run_after_a_restart_with_a_new_calibration(cluster):
    calibration_path = cluster.directory / "calibration"
    cluster.environment["TALVIK_TEST_CALIBRATION"] = str(calibration_path)
    library = compile_library(cluster.directory / "libcalibrated.so", CALIBRATED_SELECTION,
                              "-I", REPOSITORY / "include")
    for run, version in enumerate(["first", "second"], start=1):
        calibration_path.write_text(version)
        cluster.up({**PLUGIN_RUN, "selection.plugin": library})
        take_run(cluster)
        assert read_menu(cluster, run)["version"] == version
        cluster.down()


def test_take_a_run_after_a_refused_configure_without_spare_workers(cluster):
    dependency = compile_library(cluster.directory / "libalgorithm.so", "int value;")
    library = compile_library(
        cluster.directory / "libselection.so",
        (REPOSITORY / "tests/plugins/switched_selection.c").read_text(), "-I",
        REPOSITORY / "include", "-x", "none", "-Wl,--no-as-needed", dependency)
    cluster.up({**PLUGIN_RUN, "selection.plugin": library, "selection.slots": 1,
                "selection.spare_workers": 0})
    take_run(cluster)
    dependency.unlink()
    dependency.write_text("truncated")
    menu_path = cluster.directory / "menu.toml"
    menu_path.write_text(f'selection.plugin = "{library}"\nselection.parameters.revision = 2\n')
    assert cluster.control("configure", menu_path, check=False).returncode != 0
    assert take_run(cluster)["accepted"] > 0


def test_replay_with_the_configured_fractions_of_other_event_classes(cluster):
    cluster.up({**OPEN_RUN, "fragments.class": [{"fraction": 0.2, "accept_fraction": 0.9},
                                                {"fraction": 0.5}]})
    menu_path = cluster.directory / "menu.toml"
    menu_path.write_text("[selection]\naccept_fraction = 0.5\n")
    cluster.control("configure", menu_path)
    take_run(cluster, 500)
    cluster.down()
    result = cluster.call("replay", cluster.data_directory, "--run", 1,
                          "--set", "fragments.class.0.accept_fraction=0.9")
    assert "events replayed" in result.stderr


def test_change_the_menu_of_a_selection_with_an_exclusive_device(cluster):
    def create_selection(revision):
        return {"selection.plugin": find_plugin("scripted_selection"), "selection.parameters": {
            "directory": cluster.directory, "scripts": [], "locks_device": True,
            "revision": revision}}

    settings = {**PLUGIN_RUN, "cluster.filters": 1, "selection.exclusive": True,
                "selection.slots": 2, "selection.worker_threads": 2, "selection.spare_workers": 0}
    cluster.up({**settings, **create_selection(1)})
    take_run(cluster)
    menu_path = cluster.directory / "menu.toml"
    menu_path.write_text("".join(f"{key} = {format_toml(value)}\n"
                                 for key, value in create_selection(2).items()))
    cluster.control("configure", menu_path)
    assert read_menu(cluster, take_run(cluster)["run"])["parameters"]["revision"] == 2
    cluster.call("reload", cluster.write_scenario({**settings, **create_selection(3)}),
                 "--data", cluster.data_directory)
    assert read_menu(cluster, take_run(cluster)["run"])["parameters"]["revision"] == 3


def test_start_with_an_upgraded_library_while_half_of_the_filters_are_retired(cluster):
    library = cluster.directory / "libselection.so"
    settings = {**PLUGIN_RUN, "selection.plugin": library, "cluster.filters": 4,
                "cluster.retired": ["filter:0", "filter:1"]}
    for run, name in enumerate(["modulo0_plugins", "modulo1_plugins"], start=1):
        digest = install_library(find_plugin(name), library)
        cluster.up(settings)
        take_run(cluster)
        assert read_menu(cluster, run)["sha256"] == digest
        cluster.down()


def test_keep_the_release_of_a_run_after_its_link_is_switched(cluster):
    for release, name in {"v1": "modulo0_plugins", "v2": "modulo1_plugins"}.items():
        (cluster.directory / release).mkdir()
        shutil.copy(find_plugin(name), cluster.directory / release / "selection.so")
    link = cluster.directory / "current"
    link.symlink_to("v1")
    cluster.up({**PLUGIN_RUN, "cluster.filters": 1, "selection.plugin": "current/selection.so"})
    start_run(cluster)
    link.unlink()
    link.symlink_to("v2")
    shutil.rmtree(cluster.data_directory / "filter-0/selections")  # As on a replaced machine.
    cluster.kill_nodes("filter:0")
    cluster.wait_for_events(cluster.wait_for_status(bool)["triggered"] + 200)
    stop_run(cluster)
    cluster.control("apply")
    take_run(cluster)
    assert read_menu(cluster, 1)["sha256"] != read_menu(cluster, 2)["sha256"]
    link.unlink()
    for run in (1, 2):
        result = cluster.call("replay", "--config", cluster.config_path, "--run", run)
        assert " 0 with a different verdict" in result.stderr
