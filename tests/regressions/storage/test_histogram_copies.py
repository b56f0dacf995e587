"""The histograms of a run outlive the storage nodes that have summed them."""

import json
import shutil

from harness import wait_until
from run_support import NO_RESTARTS, query_json, take_run
from test_histograms import create_settings
from test_xrootd import server  # noqa: F401
from transfer_support import PRUNE, call_transfer


def take_run_with_histograms(cluster, settings):
    """Returns the storage nodes that have the histograms."""
    cluster.up(settings)
    take_run(cluster, 500)
    wait_until(lambda: query_json(cluster, "histograms", "--run", 1)["is_complete"])
    return sorted({path.parents[2].name.replace("-", ":")
                   for path in cluster.data_directory.glob("storage-*/histograms/*/*.tvh")})


def list_histogram_files(cluster, index):
    return {path.name.removesuffix(".copy")
            for path in cluster.data_directory.glob(f"storage-{index}/histograms/run-000001/*")}


def test_keep_histograms_through_the_retirement_of_both_their_nodes(cluster):
    settings = {**create_settings(), "cluster.storage_nodes": 4}
    nodes = take_run_with_histograms(cluster, settings)[:2]
    for count, node in enumerate(nodes, start=1):
        scenario = cluster.write_scenario({**settings, "cluster.retired": nodes[:count]})
        result = cluster.call("reload", scenario, "--data", cluster.data_directory)
        assert f"{node} has stopped" in result.stdout + result.stderr
        shutil.rmtree(cluster.data_directory / node.replace(":", "-"))
        cluster.wait_for_status(lambda status: status["settled"])
    assert query_json(cluster, "histograms", "--run", 1)["is_complete"]


def test_retire_no_run_whose_histograms_may_be_on_a_silent_node(cluster, tmp_path):
    settings = {**create_settings(), **NO_RESTARTS, "cluster.storage_nodes": 3}
    take_run_with_histograms(cluster, settings)
    take_run(cluster, 10)
    destination = tmp_path / "tier-0"
    call_transfer(cluster, destination, *PRUNE)
    cluster.kill_nodes("storage:2")
    cluster.wait_for_status(lambda status: not status["storage_nodes"][2]["up"]
                            and status["settled"])
    # `settled` does not wait until the other two have copied their files to each other.
    wait_until(lambda: (names := list_histogram_files(cluster, 0)) == list_histogram_files(
        cluster, 1) and not any(name.endswith(".tmp") for name in names))
    # Only storage:2 has the sums now.
    shutil.copytree(destination / "run-000001/histograms",
                    cluster.data_directory / "storage-2/histograms/run-000001", dirs_exist_ok=True)
    with cluster.pause_nodes("storage:0", "storage:1"):  # One could restore the other's files.
        for path in [*destination.glob("run-000001/histograms/*"),
                     *cluster.data_directory.glob("storage-[01]/histograms/run-000001/*")]:
            path.unlink()
    refusal = call_transfer(cluster, destination, *PRUNE, "--retire", check=False)
    assert refusal.returncode == 1 and "may have histograms on storage:2" in refusal.stderr
    cluster.start_node("storage:2")
    cluster.wait_for_status(lambda status: status["storage_nodes"][2]["up"] and status["settled"])
    assert "run=1 is retired" in call_transfer(cluster, destination, *PRUNE, "--retire").stdout
    answer = cluster.call("histograms", destination, "--run", 1, "--json").stdout
    assert json.loads(answer)["is_complete"]


def test_upload_no_damaged_histogram_file(cluster, server, tmp_path):  # noqa: F811
    take_run_with_histograms(cluster, create_settings())
    take_run(cluster, 10)
    destination = tmp_path / "buffer"
    cluster.call("format", "--destination", server.url)
    call_transfer(cluster, destination, server.url, "--prune", "--retire")
    path = min(destination.glob("run-000001/histograms/*"))
    expected = path.read_bytes()
    path.write_bytes(expected[:-1])
    for result in (call_transfer(cluster, destination, server.url, "--run", 1, check=False),
                   cluster.call("audit", destination, "--run", 1, check=False)):
        assert result.returncode == 1 and f"{path} is damaged" in result.stdout + result.stderr
    assert (server.root / path.relative_to(destination)).read_bytes() == expected
