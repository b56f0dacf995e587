"""A valid `prescale` command whose names and values are aligned with blanks blocks the active
manager's event loop for seconds, so it is replaced, and `ctl` repeats the command on its successor.

Trigger: plain use. A table of 4,096 paths, with one line of `printf '%60s%60s= 2\n'` for each.
Expected: as without the blanks, a commit in the same epoch. Got: one failover for each attempt.
Cause: src/ledger/menu_request.cpp tries each of up to 256 starts with each of 256 lengths, and
skips the following blanks again for each, on the event loop (menus/menu_commands.cpp). One name
with 255 blanks before it and 100,000 after it blocks each manager in turn for several seconds.
"""

from run_support import start_run
from selection_support import find_plugin

PATH_COUNT = 4096
PATHS_PER_ARGUMENT = 512


def test_commit_aligned_prescale_table_without_failover(cluster, has_fault):
    cluster.up({"selection.plugin": find_plugin("wide_selection"),
                "selection.accept_fraction": None,
                "selection.parameters": {"period": 50}, "trigger.luminosity_block": "2s",
                "manager.failover_timeout": "1s"})
    old_status = start_run(cluster)
    width = 60 if has_fault else 0
    lines = [f"{f'p{path}':>{width}}{'':{width}}= 2\n" for path in range(PATH_COUNT)]
    arguments = ["".join(lines[first:first + PATHS_PER_ARGUMENT])
                 for first in range(0, PATH_COUNT, PATHS_PER_ARGUMENT)]
    result = cluster.control("prescale", *arguments, check=False)
    status = cluster.wait_for_events()
    assert (result.returncode, status["epoch"]) == (0, old_status["epoch"]), result.stderr
