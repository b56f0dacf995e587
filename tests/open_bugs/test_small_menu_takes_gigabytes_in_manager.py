"""A menu of 139 kB takes 800 MB in the active manager, and the use grows with the square of its
size: by that rule, one at the body limit of 1 MiB would take about 45 GB, and exhaust the host of a
manager.

Trigger: `configure` with a long table name under [selection.parameters], and many subtables in it.
Expected: memory in proportion to the request, or a quick refusal. Got: over 5,000 bytes for each
byte.
Cause: src/config/syntax/table_reader.cpp formats the whole document again, which repeats the name
in each subtable's header, before any limit applies. `check`, `up` and `ctl configure` take the same
path, and compare the text with their limit of 3 MiB only afterwards (src/config/load.cpp,
check_runnable).
"""

import resource

from control_api import get_active_node
from request_support import post_command, read_peak_memory_bytes
from run_support import start_run
from selection_support import find_plugin

MEMORY_CAP_BYTES = 3 << 30
MAX_GROWTH_BYTES = 200 << 20


def test_bound_memory_of_menu(cluster, has_fault):
    cluster.up({"manager.failover_timeout": "1s"})
    status = start_run(cluster)
    manager = cluster.find_node(get_active_node(status))
    resource.prlimit(manager, resource.RLIMIT_DATA, (MEMORY_CAP_BYTES, MEMORY_CAP_BYTES))
    long_name = "k" * 40_000
    header = f"[selection.parameters.{long_name}]" if has_fault else (
        f"[selection.parameters.table]\n{long_name} = 1")
    menu = f'[selection]\nplugin = "{find_plugin("wide_selection")}"\n{header}\n' + "".join(
        f"a{index}.b=1\n" for index in range(10_000))
    old_peak_bytes = read_peak_memory_bytes(manager)
    answer = post_command(cluster, status, {"command": "configure", "menu": menu})
    growth_bytes = read_peak_memory_bytes(manager) - old_peak_bytes
    assert growth_bytes < MAX_GROWTH_BYTES, (len(menu), answer)
