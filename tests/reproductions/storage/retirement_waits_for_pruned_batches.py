"""`talvik transfer --follow --prune` prunes the first luminosity blocks of a run and is then
stopped. After the run, the operator retires storage:0. `talvik reload` must return once the other
nodes have copied its events.

With --control, no transfer runs.
"""

import json
import subprocess
import time

from storage_cluster import (
    BINARY,
    Cluster,
    IS_CONTROL,
    SetupError,
    get_durable_directory,
    poll_until,
    run_command,
    run_script,
)

RELOAD_TIMEOUT_S = 45


def get_pruned_end(cluster):
    """Returns the first event of run 1 that is not pruned."""
    result = cluster.call_tool("summary", "--config", cluster.config_path, "--run", 1, "--json")
    run = json.loads(result.stdout)["runs"][0] if result.returncode == 0 else {"pruned_blocks": 0}
    blocks = run.get("luminosity_blocks", [])[: run["pruned_blocks"]]
    return sum(block["triggered"] for block in blocks)


def check_product(directory):
    # The first luminosity block ends in the middle of an event file.
    settings = {"trigger.luminosity_block": "3s", "storage.segment_max_age": "2s"}
    cluster = Cluster(directory, storage_count=3, settings=settings)
    destination = directory / "destination"
    destination.mkdir()
    image = get_durable_directory() / "destination.img"
    run_command("truncate", "-s", "256M", image)
    run_command("mkfs.ext4", "-q", image)
    run_command("mount", "-o", "loop", image, destination)
    result = cluster.call_tool("up", cluster.config_path)
    if result.returncode != 0:
        raise SetupError(result.stdout + result.stderr)
    cluster.wait_for_status(lambda status: status["ready"], "ready")
    cluster.send_command("start", force=True)
    if not IS_CONTROL:
        transfer = subprocess.Popen(
            [
                BINARY,
                "transfer",
                destination / "files",
                "--config",
                cluster.config_path,
                "--follow",
                "--prune",
                "--redundant",
            ],
            stdout=subprocess.DEVNULL,
        )
        if not poll_until(lambda: get_pruned_end(cluster), 45):
            raise SetupError("the transfer pruned no block")
        transfer.terminate()
        transfer.wait()
    time.sleep(4)
    cluster.send_command("stop")
    cluster.wait_for_status(lambda status: status["settled"], "settled")
    print(
        f"pruned_end={get_pruned_end(cluster)}, first file: {cluster.list_event_files(0)[0].name}"
    )

    cluster.settings["cluster.retired"] = ["storage:0"]
    cluster.write_config()
    try:
        result = cluster.call_tool("reload", cluster.config_path, timeout=RELOAD_TIMEOUT_S)
        exit_status, output = result.returncode, result.stdout + result.stderr
    except subprocess.TimeoutExpired as error:
        exit_status, output = None, ((error.stdout or b"") + (error.stderr or b"")).decode()
    print(output.strip()[-300:])
    print(cluster.describe_status())
    stored_bytes = cluster.get_status()["storage_nodes"][0]["stored_bytes"]
    return (
        exit_status == 0,
        (
            f"expected exit status 0 of `talvik reload` within {RELOAD_TIMEOUT_S} s; "
            f"got {exit_status}, with stored_bytes={stored_bytes} on storage:0"
        ),
    )


run_script(check_product)
