"""A playback of a whole, unbiased run through the unchanged menu has other rates than that run. The
few events of the run's short last block get as much weight as all events of a full block.

Trigger: plain use. The run stops 10 ms into its third block, whose 3 events then make up a third of
the playback. A block with much dead time does the same. The control has three full blocks.
Expected: equal rates within 10%, because events and menu are the same. Got: 15.6 Hz and 22.9 Hz.
Cause: each played block has equal length, but compare_runs weights the reference by its events.
"""

import tomllib

import pytest

from connector_support import create_script_settings
from transfer_support import read_report

SCRIPT = """
class Selection:
    paths = ["all", "large"]

    def __init__(self, context):
        pass

    def select_event(self, event, output):
        output.fire_path("all")
        if sum(fragment.size for fragment in event.fragments) > 1400:
            output.fire_path("large")
"""


def test_give_equal_rates_for_unchanged_menu(cluster, has_fault):
    settings = create_script_settings(cluster, SCRIPT, **{"trigger.luminosity_block": "1s"})
    cluster.run({**settings, "trigger.duration": "2010ms" if has_fault else "3s"})
    table = cluster.call("playback", "prepare", cluster.data_directory, "--run", 1,
                         "--to", cluster.directory / "sample").stdout
    playback = {f"playback.{key}": value for key, value in tomllib.loads(table)["playback"].items()}
    cluster.run({**settings, **playback, "trigger.duration": "3s", "trigger.rate": "2kHz"})
    comparison = read_report(cluster, "compare", cluster.data_directory, "--run", 2)
    assert comparison["run"]["paths"]["large"]["fired_hz"] == pytest.approx(
        comparison["reference"]["paths"]["large"]["fired_hz"], rel=0.1)
