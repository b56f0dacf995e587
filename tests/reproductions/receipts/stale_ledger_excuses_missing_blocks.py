"""R13: a pass that prunes and retires a run excuses the loss of a block that it has just pruned.

The last block's files and manifest leave the only destination once that block is pruned. The result
depends on the transfer's next poll of the ledger, so several runs are tried. The control
retires each run in a second pass.
"""

import json
import signal
import subprocess

from service_cluster import (
    IS_CONTROL,
    USER_PREFIX,
    Cluster,
    SetupError,
    create_example_hosts,
    run_script,
)

RUN_COUNT = 12


def read_run(cluster, run):
    return json.loads(cluster.query("runs", "--json", check=True).stdout)[run - 1]


def transfer_and_remove_block(cluster, arguments, run_directory, block):
    command = [*USER_PREFIX, cluster.program, "transfer", "--config", cluster.file, *arguments]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        for line in process.stdout:
            if f"is pruned below luminosity_block={block + 1}\n" not in line:
                continue
            process.send_signal(signal.SIGSTOP)
            for pattern in ("blocks/block-{:06}.json", "streams/*/*-block-{:06}-*.tvx"):
                for path in list(run_directory.glob(pattern.format(block))):
                    path.unlink()
            process.send_signal(signal.SIGCONT)


def check_retirement(directory):
    cluster = Cluster(directory / "cluster", create_example_hosts())
    cluster.start_hosts()
    cluster.wait_until_ready()
    for _ in range(RUN_COUNT + 1):
        cluster.take_run(0.5)
    destination = directory / "destination"
    incomplete_runs, retired_runs = [], []
    for run in range(1, RUN_COUNT + 1):
        run_directory = destination / f"run-{run:06}"
        arguments = [destination, "--prune", "--redundant", "--run", str(run)]
        options = [] if IS_CONTROL else ["--retire"]
        last_block = read_run(cluster, run)["luminosity_blocks"] - 1
        transfer_and_remove_block(cluster, arguments + options, run_directory, last_block)
        if IS_CONTROL:
            cluster.query("transfer", *arguments, "--retire")
        if (run_directory / "incomplete.json").exists():
            incomplete_runs.append(run)
        if run in incomplete_runs and read_run(cluster, run)["retired"]:
            retired_runs.append(run)
        # Runs are retired in order.
        cluster.query(
            "transfer", *arguments, "--retire", "--new-destination", "--allow-removed-files"
        )
    if not incomplete_runs:
        raise SetupError("no block was removed before the transfer of its run's records")
    return not retired_runs, (
        f"expected no retirement of {len(incomplete_runs)} runs that lack a block at their only "
        f"destination; got retired_runs={retired_runs}"
    )


run_script(check_retirement)
