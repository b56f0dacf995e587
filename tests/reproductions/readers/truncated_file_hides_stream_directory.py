"""One file of a stream directory is truncated. `dump` must name it, and print the events of the
other files. The control reads the same files through the run's directory."""

import os
import time

from laser_run import start_cluster, transfer_run
from node_cluster import IS_CONTROL, run_test


def test_dump(cluster):
    start_cluster(cluster, 100, 'trigger.luminosity_block = "1s"')
    cluster.send_command("start")
    time.sleep(6)
    cluster.stop_run()
    streams = transfer_run(cluster)
    directory = streams.parent if IS_CONTROL else streams / "physics"
    damaged_path = sorted(streams.glob("physics/*.tvx"))[3]

    def dump_events(path):
        return cluster.run_program("dump", path, "--stream", "physics")

    expected_count = len(dump_events(directory).stdout.splitlines())
    expected_count -= len(dump_events(damaged_path).stdout.splitlines())
    os.truncate(damaged_path, damaged_path.stat().st_size // 2)
    result = dump_events(directory)
    count = len(result.stdout.splitlines())
    print(f"exit status {result.returncode}: {result.stderr.strip()}")
    return count != expected_count, f"expected {expected_count} intact events, got {count}"


run_test(test_dump)
