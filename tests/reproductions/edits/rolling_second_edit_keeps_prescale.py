"""M10: during run 1, `selection.plugin` is edited to a release that cannot start, and the operator
disables a path. After the stop, it is edited to a working release, and the managers and then the
filters restart one at a time. That edit came last, so run 2 must have the file's prescale. In the
control, the filters restart together. `--filters N` sets their number."""

import sys
import time

from menu_cluster import edit_cluster_file, list_alarms, restart_node, take_run
from node_cluster import IS_CONTROL, run_test, wait_until
from releases import build_release

FILTER_COUNT = int(sys.argv[sys.argv.index("--filters") + 1]) if "--filters" in sys.argv else 3
MANAGERS = ["manager:0", "manager:1", "manager:2"]
FILTERS = [f"filter:{index}" for index in range(FILTER_COUNT)]


def restart_nodes(cluster, is_rolling):
    for node in MANAGERS:
        restart_node(cluster, node)
    wait_until(lambda: cluster.get_status().get("active"), 30, "a manager was active")
    time.sleep(2)
    if not is_rolling:
        for node in FILTERS:
            cluster.kill_node(node)
    for node in FILTERS:
        restart_node(cluster, node)
        time.sleep(2 if is_rolling else 0)
    time.sleep(3)


def test_second_edit(cluster):
    for name in ("release-1", "release-3"):
        build_release(cluster.directory / name, 10)
    build_release(cluster.directory / "release-2", 0)
    cluster.start_nodes(
        f'selection.plugin = "{cluster.directory}/release-1/libselection.so"\ntrigger.rate = 500',
        readouts=2,
        filters=FILTER_COUNT,
    )
    cluster.send_command("start")
    edit_cluster_file(cluster, "release-1", "release-2")
    restart_nodes(cluster, is_rolling=False)
    wait_until(lambda: cluster.get_status()["menu"]["next_run_error"], 20, "release-2 had failed")
    print(cluster.send_command("prescale", "jet=0"))
    cluster.stop_run()
    edit_cluster_file(cluster, "release-2", "release-3")
    restart_nodes(cluster, is_rolling=not IS_CONTROL)
    run = take_run(cluster, 2)
    expected_count = len(range(0, run["triggered"], 10))
    return run["accepted"] != expected_count, (
        f"expected accepted={expected_count} of {run['triggered']}, got {run['accepted']}; "
        f"library={run['menu']['library']} alarms={list_alarms(cluster)}"
    )


run_test(test_second_edit)
