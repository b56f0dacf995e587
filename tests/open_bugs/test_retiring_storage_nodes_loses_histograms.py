"""The histograms of every untransferred run are lost when their two storage nodes are retired one
after the other, although no node fails and each `reload` releases its disk.

Trigger: plain use: the documented retirement. The control retires only one of the two nodes.
Expected: complete histograms. Got: filled_events = 0, and no histogram.
Cause: nothing copies histogram files to other nodes. By reading, that also holds for the repair
after a disk's replacement.
"""

import shutil

from connector_support import create_script_settings
from harness import wait_until
from run_support import query_json, take_run


def test_keep_histograms_through_retirements(cluster, has_fault):
    settings = create_script_settings(cluster, **{"cluster.storage_nodes": 4})
    cluster.up(settings)
    take_run(cluster, 500)
    wait_until(lambda: query_json(cluster, "histograms", "--run", 1)["is_complete"])
    directories = sorted(path.parent for path in cluster.data_directory.glob("storage-*/histograms")
                         if any(path.glob("*/*")))
    assert len(directories) == 2
    retired_nodes = []
    for directory in directories[:2 if has_fault else 1]:
        retired_nodes.append(directory.name.replace("-", ":"))
        scenario = cluster.write_scenario({**settings, "cluster.retired": retired_nodes})
        result = cluster.call("reload", scenario, "--data", cluster.data_directory)
        assert f"{retired_nodes[-1]} has stopped" in result.stdout + result.stderr
        shutil.rmtree(directory)
        cluster.wait_for_status(lambda status: status["settled"])
    answer = query_json(cluster, "histograms", "--run", 1)
    assert answer["filled_events"] == answer["events"]
