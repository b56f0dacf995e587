"""A moment of dead time during an outage of the control machines lasts until that outage ends,
although the buffers have room and every other node works.

Trigger: the control nodes are killed for 10 s. After 1 s, a readout restarts after SIGTERM
(control: it does so before the outage). Trigger hardware gives the same. On a host with a load
average above 100, it also began earlier than any injected readout fault in 3 of 5 outages.
Expected: at most 0.3 s of dead time. Got: 9.5 s, charged to a manager.
Cause:
Trigger::await_confirmation (src/roles/trigger/trigger.cpp) withholds all credit after dead time
until a manager confirms that no pause covers it, and no manager can.
"""

from harness import create_fault

SETTINGS = {"trigger.duration": "14s", "trigger.rate": "1kHz", "readout.outage_time": None}


def test_resume_triggers_after_stall_in_control_outage(cluster, has_fault):
    report = cluster.run(SETTINGS, [
        create_fault("kill", "manager:all", "3s", "10s"),
        create_fault("kill", "etcd:all", "3s", "10s"),
        create_fault("terminate", "readout:1", "4s" if has_fault else "1s")])
    assert sum(report["dead_time_by_cause"].values()) < 1.5, report["dead_time_by_cause"]
