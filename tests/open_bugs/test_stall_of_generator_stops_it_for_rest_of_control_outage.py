"""After a stall of 70 ms during an outage of the control machines, the generator schedules and
records nothing until a manager returns. It then fires one credit late, and vetoes the rest.

Trigger: the control nodes are killed for 10 s, and 1 s later the trigger node is paused for 200 ms
(control: it is paused before the outage). Trigger hardware is not affected.
Expected: no dead time. Got: 5.7 to 7.8 s, charged to a manager.
Cause: SoftwareDriver::poll_device (src/roles/trigger/device/software_driver.cpp) waits after a
stall until a manager's status confirms that no pause was committed, and no manager can.
"""

from harness import create_fault

SETTINGS = {"trigger.duration": "14s", "trigger.rate": "2kHz", "readout.outage_time": None}


def test_continue_generator_after_stall_in_control_outage(cluster, has_fault):
    report = cluster.run(SETTINGS, [
        create_fault("kill", "manager:all", "2s", "10s"),
        create_fault("kill", "etcd:all", "2s", "10s"),
        create_fault("pause", "trigger", "3s" if has_fault else "1s", "200ms")])
    assert sum(report["dead_time_by_cause"].values()) < 1.5, report["dead_time_by_cause"]
