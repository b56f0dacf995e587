"""Once a source group is added to the cluster file, `good-blocks --sources GROUP` prints no block
of any run and exits with 2, because an earlier run lacks that group.

Trigger: plain use. Run 1 has readouts 0-2; readout 3 joins as the group "muon" before run 2.
Expected: the blocks of run 2, as `--sources 3` gives them. Got: "run=1: target=muon is not in the
range readout:0 to readout:4095", on the cluster and at a destination alike.
Cause: src/service/data/shift_queries.cpp throws UnknownGroupError for each such run, and another
function passes it on, whereas a readout that is given by number only clears `has_sources`.
"""

import json

from run_support import take_run


def test_list_good_blocks_of_runs_that_have_the_group(cluster, has_fault):
    for settings in ({"cluster.readouts": 3},
                     {"fragments.group": [{"name": "muon", "sources": "3"}]}):
        cluster.up(settings)
        take_run(cluster)
        cluster.down()
    result = cluster.call("good-blocks", cluster.data_directory, "--max-dead-time", 1,
                          "--sources", "muon" if has_fault else "3", check=False)
    assert result.returncode == 0, result.stderr
    assert list(json.loads(result.stdout)) == ["2"]
