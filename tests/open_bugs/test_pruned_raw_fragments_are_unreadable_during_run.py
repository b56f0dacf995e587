"""While a transfer prunes an open run, no tool can read the raw fragments of its pruned blocks.

Trigger: plain use: `transfer --prune` during a run in which a source misnumbers fragments.
Expected: the cluster or the destination gives them. Got: the
cluster says "read them at their destination", and the destination "holds no complete transfer".
That lasts until the run stops. A destination that is replaced before then never gets the records,
so its raw files stay unreadable although they are the only copy.
Cause: TransferredRun::open_raw_fragments (src/offline/reader/transferred/transferred_run.cpp) lists
the files from the run's records, which are transferred after the stop.
"""

import contextlib

from harness import create_fault
from run_support import ONE_MANAGER, start_run, talvik, wait_for_blocks
from transfer_support import PRUNE, call_transfer


def read_raw_stamps(path):
    stamps_ns = set()
    with contextlib.suppress(talvik.InputError):
        fragments = talvik.Run(path, 1).read_raw_fragments()
        for _ in range(100_000):  # The reader continues behind an unreadable batch.
            with contextlib.suppress(talvik.InputError):
                if (fragment := next(fragments, None)) is None:
                    break
                stamps_ns.add(fragment.trigger_time_ns)
    return stamps_ns


def test_read_raw_fragments_of_open_run(cluster, tmp_path, has_fault):
    cluster.up({**ONE_MANAGER, "trigger.duration": None, "storage.segment_max_age": "500ms"},
               [create_fault("misnumber_fragments", "readout:1", at="0s", fraction=0.2)])
    start_run(cluster)
    wait_for_blocks(cluster, 6)
    expected_stamps_ns = read_raw_stamps(cluster.data_directory)
    assert expected_stamps_ns
    destination = tmp_path / "tier-0"
    call_transfer(cluster, destination, *(PRUNE if has_fault else ()))
    wait_for_blocks(cluster, 2)
    stamps_ns = read_raw_stamps(cluster.data_directory) | read_raw_stamps(destination)
    assert len(expected_stamps_ns - stamps_ns) == 0
