"""`talvik ctl restart` of a readout whose source is over 1 s behind the trigger loses the fragments
that the source has yet to deliver. The command is not refused, and reports success.

Trigger: one straggler. Its fragments come 1.5 s late (control: 0.3 s), which makes no event
incomplete by itself, because `manager.source_timeout` is 5 s. A readout that was short of CPU time
at 30 kHz lost 2,487 events in the same way, without an injected delay.
Expected: the triggers stay held until the readout has every fragment, or the restart is refused.
Got: the readout exits after 1 s, and the last 0.5 s of events are stored without it.
Cause: kExitTimeout (src/roles/readout/readout.cpp) is meant to precede a launcher's SIGKILL, but
also ends a restart by command, where nothing forces the exit and fragments are still arriving.
"""

from harness import create_fault
from run_support import start_run, stop_run


def test_wait_for_lagging_source_before_planned_restart(cluster, has_fault):
    cluster.up({"trigger.duration": None, "manager.source_timeout": None,
                "readout.buffer_time": "10s"},
               [create_fault("delay_fragments", "readout:1", "0s",
                             delay="1500ms" if has_fault else "300ms")])
    start_run(cluster, 1000)
    assert cluster.wait_for_status(bool)["incomplete"] == 0
    cluster.control("restart", "readout:1", check=not has_fault)
    assert stop_run(cluster)["incomplete"] == 0
