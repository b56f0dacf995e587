"""The previous release is started once on data that the present build has continued."""
import json
import os
import time
from pathlib import Path

from hosts import (IS_CONTROL, PROGRAM, Cluster, SetupError, create_example_hosts, run_script,
                   wait_until)


def list_ledger_sizes(cluster):
    return [path.stat().st_size
            for path in sorted(cluster.directory.glob("host-*/storage-*/ledger/*/*.tvl"))]


def check(directory, commit="92b5397"):
    release = Path(os.environ.get("TALVIK_RELEASE_DIRECTORY", "")) / commit / "build/bin/talvik"
    if not release.is_file():
        raise SetupError(f"TALVIK_RELEASE_DIRECTORY must hold a built checkout {commit}")
    # The present build creates the credentials, because those of cbf6d5c lack api.crt.
    cluster = Cluster(directory / "cluster", create_example_hosts())
    cluster.program = str(release)
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run(1)
    cluster.stop_hosts()

    cluster.program = PROGRAM
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run(4)
    cluster.query("audit", check=True)
    expected = cluster.read_outcomes(2)
    cluster.stop_hosts()
    print("ledger file sizes before the rollback:", list_ledger_sizes(cluster))

    cluster.program = PROGRAM if IS_CONTROL else str(release)
    cluster.start_hosts(check=False)
    time.sleep(3)
    cluster.stop_hosts(check=False)
    print("ledger file sizes after the rollback:", list_ledger_sizes(cluster))

    cluster.program = PROGRAM
    cluster.start_hosts()
    wait_until(lambda: cluster.get_status().get("settled"), 20)
    print(cluster.query("status").text)
    result = cluster.query("outcomes", "--run", 2)
    actual_count = max(len(result.stdout.splitlines()) - 1, 0)
    kept_count = sum(outcome != "rejected" for outcome in expected.values())
    return actual_count == len(expected) and result.returncode == 0, (
        f"expected the {len(expected)} outcomes of run 2, {kept_count} of them kept; got "
        f"{actual_count}: {json.dumps(result.stderr.strip()[:200])}")


if __name__ == "__main__":
    run_script(check)
