"""M12: a filter that restarts must rejoin the open run, although its library was replaced.

During one run, the library is rebuilt at its path 8 times, and `ctl configure` sets each build for
the next run. Then the filters crash and are restarted. --control has only 7 builds.
"""

import signal
import time

from cluster_harness import IS_CONTROL, Cluster, make_configuration, run_script, wait_until

BUILD_COUNT = 7 if IS_CONTROL else 8
REJOIN_TIMEOUT_S = 25


def check_promise(directory):
    configuration = make_configuration(directory, rate="100Hz")
    library = directory / "libphysics.so"
    original = library.read_bytes()
    menu = directory / "menu.toml"
    menu.write_text(f'[selection]\nplugin = "{library}"\n')
    with Cluster(directory, configuration) as cluster:
        cluster.send_command("start")
        wait_until(lambda: cluster.get_status().get("accepted"), description="accepted > 0")
        for index in range(BUILD_COUNT):
            build = directory / "build.so"
            build.write_bytes(original + bytes([index]))
            build.replace(library)
            cluster.send_command("configure", menu)
        for node in ("filter:0", "filter:1"):
            cluster.signal_node(node, signal.SIGKILL)
        end_event = cluster.get_status()["triggered"] + 50
        deadline = time.monotonic() + REJOIN_TIMEOUT_S
        while (status := cluster.get_status()).get("decided_below", 0) < end_event:
            if time.monotonic() > deadline:
                break
            time.sleep(0.2)
    for alarm in status["alarms"]:
        print(f"{alarm['code']}: {alarm['message']}")
    return (
        status["decided_below"] >= end_event,
        f"expected decided_below >= {end_event} within {REJOIN_TIMEOUT_S} s of the restart, "
        f"got {status['decided_below']}",
    )


run_script(check_promise)
