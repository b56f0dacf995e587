"""If the library's file system hangs on one filter host, `ctl configure` and `ctl apply` never end.

Trigger: one fault. A network file system stops answering on 1 of 3 filter hosts.
Expected: that filter fails after `selection.create_timeout` (2 s), and the other two take the menu.
Got: no result after 25 s, and no alarm names it. The control has the mount on an unused directory.
Cause: WorkerGroup::load_library (src/plugin/selection/worker_group.cpp) waits for the read without
a timeout, so the filter stays `preparing`, and src/roles/manager/menus/menu_commands.cpp awaits it.
"""

import contextlib

from modulo_selection import compile_selection, create_settings, mount_hung_file_system
from namespaces import enter_namespace, require_feature, run_tool
from run_support import NO_RESTARTS


def test_configure_despite_one_hung_filter(cluster, has_fault):
    release_directory, other_directory = cluster.directory / "release", cluster.directory / "other"
    release_directory.mkdir()
    other_directory.mkdir()
    menu_path = cluster.directory / "menu.toml"
    library = compile_selection(release_directory / "new.so")
    menu_path.write_text(f'[selection]\nplugin = "{library}"\n')
    cluster.up(create_settings(compile_selection(cluster.directory / "old.so"), **{
        **NO_RESTARTS, "cluster.filters": 3, "selection.create_timeout": "2s"}))
    cluster.kill_nodes("filter:0")
    cluster.wait_for_status(lambda status: not status["filters"][0]["connected"])
    with contextlib.ExitStack() as stack:
        with enter_namespace("mnt"):  # The mount table of the host of filter:0.
            require_feature(run_tool("mount", "--make-rprivate", "/"))
            cluster.start_node("filter:0")
            stack.enter_context(
                mount_hung_file_system(release_directory if has_fault else other_directory))
        cluster.wait_for_status(lambda status: all(
            node["connected"] and node["slots"] > 0 for node in status["filters"]))
        result = cluster.control("configure", menu_path, "--timeout", "25s", check=False)
        status = cluster.wait_for_status(bool)
    assert result.returncode == 0, (result.stderr, [alarm["code"] for alarm in status["alarms"]])
