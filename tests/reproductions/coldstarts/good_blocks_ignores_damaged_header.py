"""One stream file in a directory is empty, as after an interrupted copy. `good-blocks` must report
it, as it does for a file that lacks only its end. The control has the latter."""

import os
import time

from node_cluster import IS_CONTROL, SetupError, run_test

SETTINGS = """
    trigger.rate = "1kHz"
    trigger.luminosity_block = "1s"
"""


def test_good_blocks(cluster):
    cluster.start_nodes(SETTINGS)
    cluster.send_command("start")
    time.sleep(4)
    cluster.stop_run()
    result = cluster.run_client("transfer", cluster.directory / "tier0")
    if result.returncode != 0:
        raise SetupError(f"talvik transfer failed: {result.stderr}")
    directory = cluster.directory / "tier0/run-000001/streams/untagged"
    path = sorted(directory.glob("*.tvx"))[1]
    os.truncate(path, path.stat().st_size - 10 if IS_CONTROL else 0)
    result = cluster.run_program("good-blocks", directory)
    return result.returncode == 0 and not result.stderr, (
        f"good-blocks has exit_status={result.returncode}, stdout={result.stdout.strip()} and "
        f"stderr={result.stderr!r}"
    )


run_test(test_good_blocks)
