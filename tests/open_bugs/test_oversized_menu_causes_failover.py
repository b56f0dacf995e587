"""A `configure` whose parameters exceed the menu limit is not refused, but blocks the active
manager's event loop until a standby replaces it. Each repetition, which 503 and 307 ask for,
deposes the next one.

Trigger: one request of 1 MB during a run, with 500,000 numbers in an array that is nested 58 levels
deep.
Expected: 409 in the same epoch, as for the flat array. Got: 307 or 503, and a failover.
Cause: src/config/syntax/table_reader.cpp indents the JSON, which gives 120 MB. serve_command
(src/service/control/server.cpp) passes it to the event loop, which copies it and encodes it twice
only to measure it (src/roles/manager/menus/menu_commands.cpp).
"""

from request_support import post_command
from run_support import start_run
from selection_support import find_plugin


def test_refuse_oversized_menu_without_failover(cluster, has_fault):
    cluster.up({"manager.failover_timeout": "300ms"})
    old_status = start_run(cluster)
    depth = 58 if has_fault else 1
    menu = (f'[selection]\nplugin = "{find_plugin("wide_selection")}"\n[selection.parameters]\n'
            f'table = {"[" * depth}{"1," * 500_000}{"]" * depth}\n')
    code, body = post_command(cluster, old_status, {"command": "configure", "menu": menu})
    status = cluster.wait_for_events()
    assert (code in (400, 409, 413), status["epoch"]) == (True, old_status["epoch"]), (code, body)
