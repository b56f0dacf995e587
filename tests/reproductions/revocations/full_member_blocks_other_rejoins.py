"""One of five etcd members has a full disk. Another member must still rejoin after a restart.

The control leaves the disk unfilled.
"""

import contextlib
import threading
import time

from transfer_cluster import IS_CONTROL, Cluster, poll_until, run_command, run_test

REJOIN_TIMEOUT_S = 30


def fill_disk(path):
    """Also takes the space that is freed later, as a growing log file does."""
    with open(path, "ab", buffering=0) as file:
        while True:
            with contextlib.suppress(OSError):
                while file.write(bytes(1 << 20)):
                    pass
            time.sleep(0.005)


def test_rejoin(directory):
    def has_rejoined():
        log = (directory / "etcd-1.log").read_text()
        return "is a voter with a quorum" in log[log_offset:]

    cluster = Cluster(directory, {"cluster.etcd_members": 5})
    disk = cluster.get_node_directory("etcd:4")
    disk.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=400M", "disk", disk)
    with cluster:
        cluster.start_run()
        if not IS_CONTROL:
            threading.Thread(target=fill_disk, args=[disk / "fill"], daemon=True).start()
        time.sleep(2)
        cluster.kill_node("etcd:4")
        time.sleep(0.5)
        cluster.start_node("etcd:4")
        time.sleep(6)
        cluster.kill_node("etcd:1")
        log_offset = len((directory / "etcd-1.log").read_text())
        cluster.start_node("etcd:1")
        is_voter = poll_until(has_rejoined, REJOIN_TIMEOUT_S)
        print((directory / "etcd-1.log").read_text().splitlines()[-1])
        return not is_voter, f"expected etcd:1 to vote within {REJOIN_TIMEOUT_S} s, got {is_voter}"


run_test(test_rejoin)
