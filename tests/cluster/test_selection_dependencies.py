"""Filters and `talvik replay` resolve a selection's libraries alike, and notice other builds."""

import contextlib
import json
import mmap
import os
import shutil
import signal
import subprocess
import tempfile

import pytest

from harness import REPOSITORY, count_decided, wait_until
from selection_support import (compile_library, find_alarm, install_library, list_accepted,
                               stop_run)

SELECTION = ('extern int remainder_value;\n#undef REMAINDER\n#define REMAINDER remainder_value\n'
             '#include "modulo_plugins.c"')


def install_helper(directory, remainder, *options, name="libhelper.so"):
    install_library(compile_library(directory / "built.so", f"int remainder_value = {remainder};",
                                    f"-Wl,-soname,{name}", *options), directory / name)
    return directory / name


def create_settings(cluster, dependency, *options):
    library = compile_library(cluster.directory / "plugins/libselection.so", SELECTION,
                              "-x", "none", "-Wl,--no-as-needed", dependency, *options)
    return {"selection.accept_fraction": None, "selection.plugin": library, "cluster.filters": 3}


def check_verdicts(cluster, remainder, run=1):
    accepted, event_count = list_accepted(cluster, run)
    assert accepted == [event for event in range(event_count)
                        if remainder in (event % 4, event % 10)] != []


def replay_run(cluster, *options):
    return cluster.call("replay", cluster.data_directory, "--run", 1, *options, check=False)


def restart_filter(cluster, index):
    node = f"filter:{index}"
    old_process = wait_until(lambda: cluster.find_node(node))
    cluster.signal_node(node, signal.SIGKILL)
    wait_until(lambda: cluster.find_node(node) not in (None, old_process))


@pytest.mark.parametrize("run_path, name, expected_remainder", [
    ("SITE:$ORIGIN/../lib", "libhelper.so", 0),
    ("${ORIGIN}/../lib:SITE", "libhelper.so", 1),
    ("$ORIGIN/../lib", "libz.so.1", 1),  # The program talvik links a library of this name.
])
def test_search_run_path_in_order_online_and_in_replay(cluster, run_path, name, expected_remainder):
    site = install_helper(cluster.directory / "site", 0, name=name).parent
    helper = install_helper(cluster.directory / "lib", 1, name=name)
    run_path = run_path.replace("SITE", str(site))
    cluster.run(create_settings(cluster, helper, f"-Wl,-rpath,{run_path}"))
    check_verdicts(cluster, expected_remainder)
    assert replay_run(cluster).returncode == 0


def test_resolve_indirect_dependency_by_the_run_path_of_its_parent(cluster):
    helper = install_helper(cluster.directory / "site", 0)
    install_helper(cluster.directory / "lib", 1)
    parent = compile_library(
        cluster.directory / "lib/libparent.so", "int parent_value;", "-Wl,-soname,libparent.so",
        "-x", "none", "-Wl,--no-as-needed", helper, f"-Wl,-rpath,{helper.parent}")
    cluster.run(create_settings(cluster, parent, "-Wl,-rpath,$ORIGIN/../lib"))
    check_verdicts(cluster, 0)
    assert replay_run(cluster).returncode == 0


@pytest.mark.parametrize("build_id", ["sha1", "none", "0x" + "ab" * 20],
                         ids=["different", "absent", "equal"])
def test_exclude_filter_with_another_dependency_until_it_is_applied(cluster, build_id):
    option = f"-Wl,--build-id={build_id}"
    helper = install_helper(cluster.directory / "site", 0, option)
    settings = create_settings(cluster, helper, f"-Wl,-rpath,{helper.parent}")
    cluster.up(settings)
    cluster.control("start")
    install_helper(helper.parent, 1, option)
    restart_filter(cluster, 1)
    status = cluster.wait_for_status(lambda status: find_alarm(status, "filter_mismatched"))
    assert [bool(node["menu_error"]) for node in status["filters"]] == [False, True, False]
    cluster.wait_for_events(300)
    stop_run(cluster)
    cluster.down()

    cluster.run(settings)
    check_verdicts(cluster, 0, run=1)
    check_verdicts(cluster, 1, run=2)
    summary = cluster.call("summary", cluster.data_directory, "--run", 1, "--json").stdout
    [dependency] = json.loads(summary)["runs"][0]["menu"]["dependencies"]
    refused = replay_run(cluster)
    assert refused.returncode == 2 and dependency in refused.stderr
    assert replay_run(cluster, "--plugin", settings["selection.plugin"]).returncode == 1


def take_run(cluster):
    cluster.control("start")
    cluster.wait_for_events(200)
    stop_run(cluster)


def test_rejoin_once_the_right_dependency_is_back(cluster):
    helper = install_helper(cluster.directory / "site", 0)
    cluster.up(create_settings(cluster, helper, f"-Wl,-rpath,{helper.parent}"))
    cluster.control("start")
    cluster.wait_for_status(lambda status: all(node["slots"] for node in status["filters"]))
    install_helper(helper.parent, 1)
    restart_filter(cluster, 1)
    status = cluster.wait_for_status(lambda status: find_alarm(status, "filter_mismatched"))
    decided_count = status["filters"][1]["decided_events"]
    install_helper(helper.parent, 0)
    cluster.wait_for_status(lambda status: not find_alarm(status, "filter_mismatched"))
    cluster.control("drain", "0,2")
    cluster.wait_for_status(
        lambda status: status["filters"][1]["decided_events"] > decided_count + 100)
    stop_run(cluster)
    check_verdicts(cluster, 0)


@pytest.mark.parametrize("worker_start, build_id, file_mode", [
    ("spawn", "none", "wb"), ("fork", "sha1", "wb"), ("spawn", "sha1", "r+b")])
def test_give_no_verdict_from_overwritten_dependency(cluster, worker_start, build_id, file_mode):
    helper, update = (install_helper(cluster.directory / f"site-{remainder}", remainder,
                                     f"-Wl,--build-id={build_id}") for remainder in (0, 1))
    original = cluster.directory / "original.so"
    install_library(helper, original)
    cluster.up({**create_settings(cluster, helper, f"-Wl,-rpath,{helper.parent}"),
                "selection.worker_start": worker_start})
    cluster.control("start")
    cluster.wait_for_events(200)
    with helper.open(file_mode) as file:
        file.write(update.read_bytes())
    cluster.wait_for_status(lambda status: all(node["menu_error"] for node in status["filters"]))
    install_library(original, helper)
    cluster.wait_for_status(lambda status: all(node["slots"] for node in status["filters"]))
    stop_run(cluster)
    check_verdicts(cluster, 0)


@pytest.mark.parametrize("build_id", ["none", "0x" + "ab" * 20], ids=["absent", "equal"])
def test_give_no_verdict_from_dependency_overwritten_without_truncation(cluster, build_id):
    # A constant stays in a page of the file, whereas relocations make the data page private.
    helper, update = (compile_library(
        cluster.directory / f"site-{remainder}/libhelper.so",
        f"const int remainder_value = {remainder};", "-Wl,-soname,libhelper.so",
        f"-Wl,--build-id={build_id}") for remainder in (0, 1))
    cluster.up({**create_settings(cluster, helper, f"-Wl,-rpath,{helper.parent}"),
                "trigger.duration": None})
    cluster.control("start")
    cluster.wait_for_events(200)
    with helper.open("r+b") as file:
        file.write(update.read_bytes())
    end_event = cluster.wait_for_status(bool)["triggered"] + 200
    cluster.wait_for_status(lambda status: find_alarm(status, "filter_mismatched")
                            or count_decided(status) >= end_event)
    stop_run(cluster)
    accepted = [int(row["event"]) for row in cluster.read_outcomes()
                if row["outcome"] == "accepted" and "selection_error" not in row["flags"]]
    assert [event for event in accepted if 0 not in (event % 4, event % 10)] == []


def test_run_the_release_of_the_latest_configure_or_edit(cluster):
    # The releases have equal selections, and differ only in their dependency.
    helpers = [install_helper(cluster.directory / f"release-{index}", index) for index in range(3)]
    settings = create_settings(cluster, helpers[0], "-Wl,-rpath,$ORIGIN")
    libraries = [helper.with_name("libselection.so") for helper in helpers]
    for library in libraries:
        install_library(settings["selection.plugin"], library)
    cluster.up({**settings, "selection.plugin": libraries[0]})
    take_run(cluster)
    menu = cluster.directory / "menu.toml"
    menu.write_text(f'selection.plugin = "{libraries[1]}"')
    cluster.control("configure", menu)
    take_run(cluster)
    install_helper(helpers[1].parent, 3)
    cluster.control("configure", menu)
    take_run(cluster)
    cluster.down()
    cluster.run({**settings, "selection.plugin": libraries[2]})
    for run, remainder in enumerate([0, 1, 3, 2], start=1):
        check_verdicts(cluster, remainder, run)


def test_continue_run_if_nodes_restart_with_another_release(cluster):
    helpers = [install_helper(cluster.directory / f"release-{index}", index) for index in range(2)]
    settings = create_settings(cluster, helpers[0], "-Wl,-rpath,$ORIGIN")
    libraries = [helper.with_name("libselection.so") for helper in helpers]
    for library in libraries:
        install_library(settings["selection.plugin"], library)
    cluster.up({**settings, "selection.plugin": libraries[0], "cluster.managers": 1,
                "cluster.filters": 1, "trigger.duration": None})
    cluster.control("start")
    cluster.wait_for_events()
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace("release-0", "release-1"))
    restart_filter(cluster, 0)
    status = cluster.wait_for_events()
    cluster.signal_node("manager:0", signal.SIGKILL)
    cluster.wait_for_status(lambda later: later["decided_below"] > status["triggered"] + 100)
    stop_run(cluster)
    check_verdicts(cluster, 0)


def test_accept_stripped_copy_of_dependency(cluster):
    helper = install_helper(cluster.directory / "site", 0, "-g")
    cluster.run(create_settings(cluster, helper, f"-Wl,-rpath,{helper.parent}"))
    size = helper.stat().st_size
    subprocess.run(["strip", helper], check=True)
    assert helper.stat().st_size < size
    assert replay_run(cluster).returncode == 0


@pytest.mark.parametrize("worker_start", ["spawn", "fork"])
def test_keep_workers_if_dependency_is_touched(cluster, worker_start):
    helper = install_helper(cluster.directory / "site", 0)
    cluster.up({**create_settings(cluster, helper, f"-Wl,-rpath,{helper.parent}"),
                "selection.worker_start": worker_start})
    cluster.control("start")
    cluster.wait_for_events(200)
    helper.touch()
    cluster.wait_for_events(500)
    assert [node["lost_workers"] for node in stop_run(cluster)["filters"]] == [0, 0, 0]
    check_verdicts(cluster, 0)


def test_charge_no_event_for_the_checksum_of_a_touched_dependency(cluster):
    helper = install_helper(cluster.directory / "site", 0)
    library = compile_library(cluster.directory / "libselection.so", f"""
        #include <utime.h>
        extern int remainder_value;
        static int read_remainder(void) {{
          static int call_count;
          if (++call_count == 100) utime("{helper}", 0);
          return remainder_value;
        }}
        #undef REMAINDER
        #define REMAINDER read_remainder()
        #include "modulo_plugins.c"
        """, "-x", "none", helper, f"-Wl,-rpath,{helper.parent}")
    os.truncate(helper, 6 << 30)  # A sparse file, whose checksum takes longer than the timeout.
    cluster.run({"selection.accept_fraction": None, "selection.plugin": library,
                 "cluster.filters": 1, "selection.worker_start": "fork",
                 "selection.timeout": "500ms"})
    check_verdicts(cluster, 0)


@pytest.fixture
def model_settings(cluster):
    """The selection reads its remainder from the file `model` for each event."""
    (cluster.directory / "model").write_text("0")
    library = compile_library(cluster.directory / "libselection.so", f"""
        #include <stdio.h>
        static int read_remainder(void) {{
          FILE* file = fopen("{cluster.directory}/model", "r");
          const int digit = fgetc(file);
          fclose(file);
          return digit - '0';
        }}
        #undef REMAINDER
        #define REMAINDER read_remainder()
        #include "modulo_plugins.c"
        """)
    return {"selection.accept_fraction": None, "selection.plugin": library,
            "selection.files": ["model"]}


def replace_model(cluster, text):
    (cluster.directory / "next").write_text(text)
    (cluster.directory / "next").replace(cluster.directory / "model")


def link_model(cluster, text):
    (cluster.directory / f"model-{text}").write_text(text)
    (cluster.directory / "next").symlink_to(f"model-{text}")
    (cluster.directory / "next").replace(cluster.directory / "model")


def overwrite_model(cluster, text):
    """Keeps the inode and the modification time, like `cp -p` of a reproducible build."""
    cluster.control("pause")
    cluster.wait_for_status(lambda status: status["paused_time_s"] > 0.5 and
                            status["decided_below"] == status["triggered"])
    with (cluster.directory / "model").open("r+b", 0) as file:
        file.write(text.encode())
        os.utime(file.fileno(), (1, 1))
    cluster.control("resume")


@pytest.mark.parametrize("change_model", [replace_model, link_model, overwrite_model])
def test_give_no_verdict_from_changed_selection_file(cluster, model_settings, change_model):
    if change_model is link_model:
        link_model(cluster, "0")
    os.utime(cluster.directory / "model", (1, 1))
    cluster.up(model_settings)
    cluster.control("start")
    cluster.wait_for_events(200)
    change_model(cluster, "1")
    end_event = cluster.get_status()["triggered"] + 2000
    cluster.wait_for_status(lambda status: status["decided_below"] > end_event or all(
        node["menu_error"] for node in status["filters"]))
    replace_model(cluster, "0")
    cluster.wait_for_status(lambda status: all(node["slots"] for node in status["filters"]))
    stop_run(cluster)
    check_verdicts(cluster, 0)


@pytest.fixture(params=["disk", "tmpfs", "tmpfs_mapped_later", "overlay"])
def check_write_through_mapping(request, cluster):
    """Returns a function that stores `new_value` at `offset` of `path`, during a run."""
    def create_directory():
        if request.param != "overlay":
            return stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        return request.getfixturevalue("mounts").mount_memory_overlay(cluster.directory / "layers")

    def check_write(settings, path, offset, new_value):
        original = path.with_name("original")
        original.write_bytes(path.read_bytes())
        if request.param != "disk":
            target = shutil.move(path, create_directory())
            path.symlink_to(target)

        def map_file():
            with path.open("r+b") as file:
                return stack.enter_context(mmap.mmap(file.fileno(), 0))

        mapping = None
        if request.param != "tmpfs_mapped_later":
            mapping = map_file()
            mapping[offset] = mapping[offset]  # The page is dirty before `up`.
        cluster.up({**settings, "trigger.duration": None})
        cluster.control("start")
        cluster.wait_for_events(200)
        mapping = mapping or map_file()
        assert mapping[offset] != new_value  # On tmpfs, this read makes the page writable.
        mapping[offset] = new_value
        end_event = cluster.get_status()["triggered"] + 2000
        cluster.wait_for_status(lambda status: status["decided_below"] > end_event or all(
            node["menu_error"] for node in status["filters"]))
        original.replace(path)
        cluster.wait_for_status(lambda status: all(node["slots"] for node in status["filters"]))
        stop_run(cluster)
        check_verdicts(cluster, 0)

    with contextlib.ExitStack() as stack:
        yield check_write


def test_give_no_verdict_from_selection_file_written_through_mapping(
        cluster, model_settings, check_write_through_mapping):
    check_write_through_mapping(model_settings, cluster.directory / "model", 0, ord("1"))


def test_give_no_verdict_from_dependency_written_through_mapping(
        cluster, check_write_through_mapping):
    # A constant stays in a page of the file. The selection reads its first element.
    helper = compile_library(cluster.directory / "site/libhelper.so",
                             "const int remainder_value[] = {0, 0x4b52414d};",
                             "-Wl,-soname,libhelper.so")
    check_write_through_mapping(
        create_settings(cluster, helper, f"-Wl,-rpath,{helper.parent}"), helper,
        helper.read_bytes().index(b"\0\0\0\0MARK"), 1)


def test_take_changed_selection_file_only_by_a_command(cluster, model_settings):
    cluster.up(model_settings)
    take_run(cluster)
    assert replay_run(cluster).returncode == 0
    replace_model(cluster, "1")
    assert "model differs" in cluster.control("start", check=False).stderr
    refused = replay_run(cluster)
    assert refused.returncode == 2 and f"{cluster.directory}/model=" in refused.stderr
    cluster.control("apply")
    take_run(cluster)
    cluster.down()
    replace_model(cluster, "2")
    cluster.run(model_settings)
    for remainder in range(3):
        check_verdicts(cluster, remainder, run=remainder + 1)
    (cluster.directory / "model").unlink()
    result = cluster.call("check", cluster.write_scenario(model_settings), check=False)
    assert result.returncode == 2 and "selection.files" in result.stderr


CHANGING_SELECTION = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <talvik/selection.h>
#include <unistd.h>
static void* create_instance(const talvik_selection_context* context, char* error, size_t size) {
  return (CHANGE) < 0 ? NULL : error;
}
static void destroy_instance(void* instance) {}
static int select_event(void* instance, const talvik_event* event,
                        talvik_selection_output* output) {
  return TALVIK_OK;
}
const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2(void) {
  static const char* const path_names[] = {"none"};
  static const talvik_selection_plugin_v2 plugin = {
      TALVIK_ABI_VERSION_2, sizeof plugin, "changing", "1", create_instance, destroy_instance,
      select_event, 1, path_names};
  return &plugin;
}
"""


@pytest.mark.parametrize("change", [
    "renameat2(AT_FDCWD, OTHER, AT_FDCWD, HELPER, RENAME_EXCHANGE)",
    'pwrite(open(HELPER, O_WRONLY), "ELF", 3, 1)'], ids=["rename", "write"])
def test_refuse_dependency_that_changes_during_create(cluster, change):
    helpers = [install_helper(cluster.directory / name, remainder, "-Wl,--build-id=none")
               for remainder, name in enumerate(["site", "other"])]
    for helper in helpers:
        os.utime(helper, (1, 1))
    library = compile_library(
        cluster.directory / "libselection.so", CHANGING_SELECTION, "-I", REPOSITORY / "include",
        f'-DHELPER="{helpers[0]}"', f'-DOTHER="{helpers[1]}"', f"-DCHANGE={change}", "-x", "none",
        "-Wl,--no-as-needed", helpers[0], f"-Wl,-rpath,{helpers[0].parent}")
    scenario = cluster.write_scenario({
        "selection.accept_fraction": None, "selection.plugin": library, "cluster.filters": 1,
        "selection.slots": 1, "selection.spare_workers": 0})
    result = cluster.call("run", scenario, "--data", cluster.data_directory, check=False)
    assert result.returncode != 0 and "libhelper.so has changed during create" in result.stderr


def test_do_not_record_unchecked_library(cluster):
    helper = install_helper(cluster.directory / "site", 0)
    cluster.run({**create_settings(cluster, helper, f"-Wl,-rpath,{helper.parent}"),
                 "selection.unchecked_libraries": ["libhelper.*"]})
    install_helper(helper.parent, 0, "-Wl,--build-id=md5")
    assert replay_run(cluster).returncode == 0
