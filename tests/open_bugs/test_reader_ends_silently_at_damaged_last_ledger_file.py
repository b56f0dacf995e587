"""If the last ledger file is damaged on every storage node, the readers yield only a part of a
stopped run, without an error.

Trigger: several faults: one bit is flipped in the middle of that file on both nodes of a stopped
cluster.
Expected: an error, or all events, as in the control with one damaged copy. Got: about half of the
events, with `stopped` false. `talvik dump` exits with 0 and says that the run is not stopped. The
audit fails.
Cause: src/offline/reader/ledger.cpp takes the intact prefix of the last file for the end of the
ledger, as for a torn write, although intact entries follow the damage.
"""

from run_support import ONE_MANAGER, take_run, talvik


def test_reader_ends_silently_at_damaged_last_ledger_file(cluster, has_fault):
    cluster.up({**ONE_MANAGER, "trigger.duration": None})
    accepted_count = take_run(cluster, 1000)["accepted"]
    cluster.down()
    for index in range(2 if has_fault else 1):
        [path] = cluster.data_directory.glob(f"storage-{index}/ledger/*/*.tvl")
        contents = bytearray(path.read_bytes())
        contents[len(contents) // 2] ^= 1
        path.write_bytes(contents)
    try:
        event_count = sum(1 for _ in talvik.Run(cluster.data_directory, 1))
    except (RuntimeError, ValueError):
        return
    assert event_count == accepted_count
