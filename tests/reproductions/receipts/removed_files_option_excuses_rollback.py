"""R13: `--allow-removed-files` retires a run after the rollback of one of two destinations.

That destination has no `complete.json`, and lacks manifests of blocks that were pruned to it. The
control omits the option.
"""

import shutil
import subprocess
import time

from service_cluster import IS_CONTROL, Cluster, create_example_hosts, run_script


def check_retirement(directory):
    cluster = Cluster(
        directory / "cluster", create_example_hosts(), storage={"segment_max_age": "1s"}
    )
    cluster.start_hosts()
    cluster.wait_until_ready()
    destination, snapshot = directory / "second", directory / "snapshot"
    arguments = [directory / "first", destination, "--prune", "--redundant"]
    cluster.start_run()
    time.sleep(2.5)
    cluster.query("transfer", *arguments, check=True)
    subprocess.run(["cp", "-a", destination, snapshot], check=True)
    time.sleep(2)
    cluster.stop_run()
    cluster.take_run(1)
    cluster.query("transfer", *arguments, "--run", 1, check=True)
    shutil.rmtree(destination)
    snapshot.rename(destination)

    options = [] if IS_CONTROL else ["--allow-removed-files"]
    result = cluster.query("transfer", *arguments, "--run", 1, "--retire", *options)
    print(result.text)
    is_retired = "run=1 is retired" in result.stdout
    return result.returncode == 1 and not is_retired, (
        "expected exit_status=1 and no retirement; "
        f"got exit_status={result.returncode} and is_retired={is_retired}"
    )


run_script(check_retirement)
