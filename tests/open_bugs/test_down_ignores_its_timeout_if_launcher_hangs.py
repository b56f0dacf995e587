"""`talvik down --timeout 2s --force` never returns while the launcher is paused or blocked.

Trigger: one fault. The launcher is stopped, as by Ctrl-Z on `talvik up --foreground`; a write to a
hung log disk blocks it alike (control: it runs).
Expected: the command ends within its timeout, with the nodes stopped or with status 1. Got: it
prints nothing and waits for ever. So does `talvik reload --timeout 2s`.
Cause: src/deploy/supervisor_channel.cpp receives without a deadline; only the launcher applies the
timeout.
"""

import os
import signal

from host_group import STABLE_SETTINGS, becomes_true


def test_end_down_within_its_timeout(cluster, has_fault):
    cluster.up(STABLE_SETTINGS)
    launcher_id = next(process_id for process_id, arguments in cluster.find_processes().items()
                       if arguments[1:2] == ["up"])
    if has_fault:
        os.kill(launcher_id, signal.SIGSTOP)

    command = cluster.spawn("down", "--data", cluster.data_directory, "--timeout", "2s", "--force")
    assert becomes_true(lambda: command.poll() is not None, 20), "talvik down has not returned"
