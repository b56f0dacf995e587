"""A luminosity block that is open when a storage node retires gets two copies of its histograms."""

from harness import wait_until
from run_support import NO_RESTARTS, start_run
from selection_support import stop_run
from test_histograms import create_settings

SETTINGS = {**create_settings(), **NO_RESTARTS, "trigger.luminosity_block": "1h",
            "cluster.storage_nodes": 3}


def test_copy_block_that_was_open_at_a_retirement(cluster):
    def list_directories():
        paths = sorted(cluster.data_directory.glob("storage-*/histograms/*/*.tvh"))
        return len(paths) >= 2 and [path.parents[2] for path in paths]

    def has_two_copies():
        contents = [{path.read_bytes() for pattern in ("*.tvh", "*.tvh.copy")
                     for path in directory.glob("histograms/*/" + pattern)}
                    for directory in cluster.data_directory.glob("storage-*")
                    if directory != retired]
        return bool((contents[0] & contents[1]) - earlier_contents)

    cluster.up(SETTINGS)
    start_run(cluster, 300)
    retired = wait_until(list_directories)[0]
    settings = {**SETTINGS, "cluster.retired": [retired.name.replace("-", ":")]}
    cluster.call("reload", cluster.write_scenario(settings), "--data", cluster.data_directory)
    earlier_contents = {path.read_bytes()
                        for path in cluster.data_directory.glob("storage-*/histograms/*/*.copy")}
    cluster.wait_for_events(1500)
    stop_run(cluster)
    wait_until(has_two_copies)
