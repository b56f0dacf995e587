"""T17: a block that is written again with all its events stays bad after one failed report.

The files of lost events are restored, and a transfer writes their block while no manager is
active. It advises to transfer again, which revokes nothing. In the control, the manager stays up.
"""

import json

from transfer_cluster import IS_CONTROL, Cluster, SetupError, poll_until, run_talvik, run_test


def list_good_blocks(*source):
    return json.loads(run_talvik("good-blocks", *source, "--max-dead-time", 1).stdout)


def test_recovery(directory):
    destination = directory / "tier0"
    with Cluster(directory) as cluster:
        remote = ("--config", cluster.config_path)
        cluster.take_run(3)
        expected = list_good_blocks(*remote)
        paths = [path for path in cluster.list_event_files(1) if int(path.name[:12]) < 100]
        backups = [path.rename(directory / f"backup-{index}") for index, path in enumerate(paths)]
        cluster.call("transfer", destination, "--run", 1, "--allow-lost-events")
        if not poll_until(lambda: list_good_blocks(*remote) != expected, 5):
            raise SetupError("the ledger records no loss")
        for backup, path in zip(backups, paths):
            backup.rename(path)
        if not IS_CONTROL:
            cluster.kill_node("manager:0")
        print(cluster.call("transfer", destination, "--run", 1, check=False).stderr, end="")
        cluster.start_nodes()
        cluster.call("transfer", destination, "--run", 1)
        if list_good_blocks(destination) != expected:
            raise SetupError("the destination still lacks events")
        poll_until(lambda: list_good_blocks(*remote) == expected, 5)
        actual = list_good_blocks(*remote)
        return actual != expected, f"expected the good blocks {expected}, got {actual}"


run_test(test_recovery)
