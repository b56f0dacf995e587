"""R3, R13: `transfer --retire` completes a destination that has another history of the run.

The cluster returns to a backup of the open run 1, of which tier0 has more. As the manual says, that
run goes to another destination. The usual transfer to tier0 then runs again. In the control, that
transfer lacks --retire.
"""

import shutil
import signal
import subprocess
import time

from service_cluster import (
    IS_CONTROL,
    Cluster,
    SetupError,
    create_example_hosts,
    run_script,
    signal_process,
    wait_until,
)

PRUNE_OPTIONS = ("--prune", "--redundant")


def signal_cluster(cluster, signal_number):
    for process_id in cluster.list_processes():
        signal_process(process_id, signal_number)


def create_backup(cluster, backup):
    backup.mkdir()
    signal_cluster(cluster, signal.SIGSTOP)
    time.sleep(0.2)
    subprocess.run(["cp", "-a", *map(cluster.get_directory, cluster.hosts), backup], check=True)
    signal_cluster(cluster, signal.SIGCONT)


def restore_backup(cluster, backup):
    signal_cluster(cluster, signal.SIGSTOP)
    signal_cluster(cluster, signal.SIGKILL)
    wait_until(lambda: not cluster.list_processes(), 10, "the processes did not end")
    for directory in map(cluster.get_directory, cluster.hosts):
        shutil.rmtree(directory)
        (backup / directory.name).rename(directory)
    cluster.start_hosts()
    cluster.wait_until_ready()


def check_retirement(directory):
    cluster = Cluster(directory, create_example_hosts(), storage={"segment_max_age": "1s"})
    destination = directory / "tier0"
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.start_run()
    time.sleep(3.5)
    create_backup(cluster, directory / "backup")
    time.sleep(6)
    cluster.query("transfer", destination, *PRUNE_OPTIONS, "--retire", check=True)
    restore_backup(cluster, directory / "backup")
    if "differs from the ledger" not in cluster.query("transfer", destination).text:
        raise SetupError("the destination does not have another history of run=1")
    cluster.query("transfer", directory / "other", "--run", 1, *PRUNE_OPTIONS, check=True)
    cluster.take_run(1)

    options = () if IS_CONTROL else ("--retire",)
    transfer = cluster.query("transfer", destination, *PRUNE_OPTIONS, *options)
    print(transfer.text)
    for command in ("runs", "good-blocks"):
        print(f"{command}: {cluster.run(command, destination, '--run', 1).text}")
    dump = cluster.run("dump", destination, "--run", 1)
    print(f"dump: exit_status={dump.returncode} event_count={len(dump.stdout.splitlines())}")
    print(*cluster.run("audit", destination, "--run", 1).text.splitlines()[-2:], sep="\n")
    is_complete = (destination / "run-000001/complete.json").exists()
    is_retired = "run=1 is retired" in transfer.text
    return not is_complete and not is_retired, (
        "expected run=1 to be neither complete at tier0 nor retired to it; got "
        f"is_complete={is_complete} is_retired={is_retired} exit_status={transfer.returncode}"
    )


run_script(check_retirement)
