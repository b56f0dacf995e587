"""`talvik transfer --follow --prune` runs on a host that also has the directory of storage:0. That
disk hangs, and its copies are restored elsewhere. The transfer must go on from the other nodes.

With --control, the process of storage:0 hangs instead of its disk.
"""

import signal
import subprocess
import time

from storage_cluster import (BINARY, IS_CONTROL, Cluster, SetupError, block_directory,
                             get_durable_directory, poll_until, run_command, run_script)

TRANSFER_TIMEOUT_S = 40


def check_product(directory):
    settings = {"storage.timeout": "3s", "storage.segment_max_age": "2s"}
    cluster = Cluster(directory, storage_count=3, settings=settings)
    destination = directory / "destination"
    destination.mkdir()
    image = get_durable_directory() / "destination.img"
    run_command("truncate", "-s", "256M", image)
    run_command("mkfs.ext4", "-q", image)
    run_command("mount", "-o", "loop", image, destination)
    cluster.start_nodes()
    cluster.send_command("start", force=True)
    log_path = directory / "transfer.log"
    with open(log_path, "w") as log:
        subprocess.Popen([BINARY, "transfer", destination / "files", "--config",
                          cluster.config_path, "--follow", "--prune", "--redundant"],
                         stdout=log, stderr=log)

    def count_written_blocks():
        return log_path.read_text().count("is written")

    if not poll_until(count_written_blocks, 30):
        raise SetupError(f"the transfer wrote no block: {log_path.read_text()}")
    if IS_CONTROL:
        cluster.signal_node("storage:0", signal.SIGSTOP)
    else:
        block_directory(cluster.get_storage_directory(0))
    time.sleep(3)
    initial_count = count_written_blocks()
    poll_until(lambda: count_written_blocks() >= initial_count + 10, TRANSFER_TIMEOUT_S)
    block_count = count_written_blocks() - initial_count
    print(cluster.describe_status())
    return block_count >= 10, (f"expected 10 further luminosity blocks within {TRANSFER_TIMEOUT_S} "
                               f"s; got {block_count}")


run_script(check_product)
