"""R13, C13: a run that is retired before it has a summary disappears from the queries.

A low storage.scrub_rate stands for the ledger of a long run. A storage host is then replaced.
The control waits for the summaries before the transfer.
"""

import shutil

from service_cluster import IS_CONTROL, Cluster, create_example_hosts, run_script, wait_until

QUERIES = (["runs"], ["log"], ["good-blocks"], ["summary", "--run", 1])


def check_retirement(directory):
    cluster = Cluster(
        directory,
        create_example_hosts(),
        storage={"segment_max_age": "1s", "scrub_rate": "10kB/s"},
        manager={"commit_interval": "1ms", "flush_timeout": "2ms"},
    )
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.start_run()
    wait_until(lambda: cluster.get_status().get("sequence", 0) > 2100, 30, "too few entries")
    cluster.stop_run()
    cluster.take_run(0.2)
    if IS_CONTROL:
        wait_until(lambda: len(list(directory.glob("host-*/*/*/*.tvr"))) == 3, 70, "no summary")
    cluster.query("transfer", directory / "tier0", "--prune", "--redundant", "--retire", check=True)
    results = [cluster.query(*query) for query in QUERIES]
    print(*(result.stderr for result in results), sep="", end="")
    statuses = [result.returncode for result in results]

    cluster.stop_hosts(21)
    shutil.rmtree(cluster.get_directory(21))
    cluster.start_hosts(21)
    has_loss_alarm = bool(wait_until(lambda: "ledger_loss" in cluster.list_alarms(), 20))
    has_run_returned = bool(wait_until(lambda: cluster.query("runs").returncode == 0, 40))
    return not any(statuses) and not has_loss_alarm, (
        f"expected exit status 0 from each query, and no ledger_loss; got statuses={statuses} "
        f"has_loss_alarm={has_loss_alarm} has_run_returned={has_run_returned}"
    )


run_script(check_retirement)
