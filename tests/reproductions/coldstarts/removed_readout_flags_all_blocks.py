"""A readout is masked in run 1, and then removed from the cluster file. Run 2 has all its sources,
so its luminosity blocks must be good. The control removes the readout without a mask."""

import time

from node_cluster import IS_CONTROL, SetupError, run_test

SETTINGS = """
    trigger.rate = "500Hz"
    trigger.luminosity_block = "1s"
"""


def test_good_blocks(cluster):
    cluster.start_nodes(SETTINGS, readouts=4)
    cluster.send_command("start")
    time.sleep(1)
    if not IS_CONTROL:
        print(cluster.send_command("mask", 3))
    time.sleep(1)
    cluster.stop_run()
    cluster.kill_processes()

    cluster.start_nodes(SETTINGS, readouts=3)
    for _ in range(2):
        cluster.send_command("start")
        time.sleep(5)
        status = cluster.stop_run()
        if status["incomplete"] != 0:
            raise SetupError(f"run={status['run']} has incomplete={status['incomplete']}")
    destination = cluster.directory / "tier0"
    print("transfer:", cluster.run_client("transfer", destination).returncode)
    print("audit:", cluster.run_program("audit", cluster.data_directory).returncode)
    print("good-blocks --config:", *cluster.run_client("good-blocks").stdout.split())
    print("good-blocks tier0:", *cluster.run_program("good-blocks", destination).stdout.split())
    flags = cluster.open_run(2).load_luminosity_blocks()["quality_flags"]
    wrong_count = ((flags & 4) != 0).sum()
    return wrong_count > 0, (
        f"{wrong_count} of {len(flags)} blocks of run 2 have MISSING_SOURCES, with incomplete=0"
    )


run_test(test_good_blocks)
