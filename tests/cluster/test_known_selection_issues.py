"""Open bugs of selections and their menus. Each test is expected to fail."""

import signal
from pathlib import Path

import pytest

from harness import REPOSITORY, Cluster, count_decided
from selection_support import compile_library, find_alarm, install_library, stop_run
from test_menu_commands import list_prescales
from test_selection_dependencies import create_settings, install_helper, restart_filter, take_run


def compile_selection(cluster: Cluster, path_name: str) -> Path:
    source = (REPOSITORY / "tests/plugins/parity_selection.c").read_text()
    return compile_library(cluster.directory / "libparity.so",
                           source.replace(r'odd, \"first\" byte', path_name),
                           "-I", REPOSITORY / "include")


@pytest.mark.xfail(strict=False, reason="the menu identifies a dependency by its build id")
def test_exclude_restarted_filter_whose_patched_dependency_has_the_same_build_id(
        cluster: Cluster) -> None:
    option = "-Wl,--build-id=0x" + "ab" * 20
    helper = install_helper(cluster.directory / "site", 0, option)
    cluster.up({**create_settings(cluster, helper, f"-Wl,-rpath,{helper.parent}"),
                "cluster.filters": 1, "trigger.duration": None})
    cluster.control("start")
    cluster.wait_for_events()
    install_helper(helper.parent, 1, option)
    restart_filter(cluster, 0)
    end_event = cluster.wait_for_status(bool)["triggered"] + 200
    cluster.wait_for_status(lambda status: find_alarm(status, "filter_mismatched")
                            or count_decided(status) >= end_event)
    stop_run(cluster)
    accepted = [int(row["event"]) for row in cluster.read_outcomes()
                if row["outcome"] == "accepted" and "selection_error" not in row["flags"]]
    assert [event for event in accepted if 0 not in (event % 4, event % 10)] == []


@pytest.mark.xfail(strict=False, reason="a directory that the ledger lacks looks like an edit")
def test_keep_menu_under_stale_manager_whose_directory_was_never_recorded(cluster: Cluster) -> None:
    libraries = [cluster.directory / f"release-{index}/libselection.so" for index in range(3)]
    built_library = compile_selection(cluster, "odd")
    for library in libraries:
        library.parent.mkdir()
        install_library(built_library, library)
    cluster.up({"selection.plugin": libraries[1], "cluster.managers": 1,
                "cluster.filters": 1, "trigger.duration": None})
    cluster.control("prescale", "odd=10")
    take_run(cluster)
    config_text = cluster.config_path.read_text()
    cluster.config_path.write_text(config_text.replace("release-1", "release-2"))
    restart_filter(cluster, 0)
    take_run(cluster)
    assert list_prescales(cluster) == [10]
    epoch = cluster.wait_for_status(bool)["epoch"]
    cluster.config_path.write_text(config_text.replace("release-1", "release-0"))
    cluster.signal_node("manager:0", signal.SIGKILL)
    cluster.wait_for_status(lambda status: status["epoch"] > epoch)
    take_run(cluster)
    assert list_prescales(cluster) == [10]


@pytest.mark.xfail(strict=False, reason="the parser strips separators and blanks from a name")
@pytest.mark.parametrize("name", [",odd", "odd "], ids=["leading_comma", "trailing_blank"])
def test_prescale_path_whose_name_has_an_outer_separator(cluster: Cluster, name: str) -> None:
    cluster.up({"selection.plugin": compile_selection(cluster, name)})
    cluster.control("prescale", f"{name}=10")
    cluster.control("start")
    cluster.wait_for_events()
    assert list_prescales(cluster) == [10]
