"""With a relative selection.plugin that leads through a symbolic link, a run records the link and
no longer the release that it ran. After the link is switched, the old run cannot be replayed, and a
filter that joins the open run cannot load its selection, although the old release is untouched.

Trigger: plugin = "current/selection.so", and `current` changes from v1 to v2. No fault.
Expected: both work, as on b35095bc, which recorded v1/selection.so. Got: "has sha256=..., but the
menu has sha256=...".
Cause: read_link_path in src/config/tables/selection_config.cpp keeps the link, and the menu does
not also record the target that load_menu_request has hashed.
"""

import shutil

import pytest

from run_support import sample_statuses, start_run, take_run
from selection_support import find_plugin, stop_run

SETTINGS = {"selection.plugin": "current/selection.so", "selection.accept_fraction": None,
            "trigger.duration": None}


@pytest.fixture
def switch_link(cluster, has_fault):
    for release, name in {"v1": "modulo0_plugins", "v2": "modulo1_plugins"}.items():
        (cluster.directory / release).mkdir()
        shutil.copy(find_plugin(name), cluster.directory / release / "selection.so")
    link = cluster.directory / "current"
    link.symlink_to("v1")

    def replace_link():
        link.with_suffix(".new").symlink_to("v2" if has_fault else "v1")
        link.with_suffix(".new").replace(link)
    return replace_link


def test_replay_run_of_previous_release(cluster, switch_link):
    cluster.up(SETTINGS)
    take_run(cluster)
    switch_link()
    cluster.call("replay", cluster.data_directory, "--run", 1)


def test_add_filter_to_run_of_previous_release(cluster, switch_link):
    cluster.up(SETTINGS)
    start_run(cluster)
    switch_link()
    cluster.kill_nodes("filter:1")
    shutil.rmtree(cluster.data_directory / "filter-1/selections")  # As on a replaced machine.
    with cluster.pause_nodes("filter:0"):
        *_, first = sample_statuses(cluster, 6)
        *_, last = sample_statuses(cluster, 4)
    stop_run(cluster)
    assert last["rejected"] > first["rejected"], last["alarms"]
