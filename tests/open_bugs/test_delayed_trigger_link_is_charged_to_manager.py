"""W: after the trigger node's link gets a delay, a part of the dead time names the link of the
healthy active manager, which also limits its assignments as if it were overloaded.
Promise: dead time names a node only if that node is at fault; shift.md (`manager_link`).
Trigger: at 100 Hz, the trigger node's link gets a delay of 300 ms each way. Control: 10 ms.
Expected: no dead time with the reason `manager_link`. Got: 0.1 to 0.2 s of 1.5 s.
Cause (by reading): AdmissionControl::add_echo (src/roles/manager/scheduling/admission_control.cpp)
takes the latest echo of all peers for the delay that they share. Filters without events send none,
so the trigger's delay alone begins an overload. BottleneckMonitor::find_manager_limit then names
the manager."""

from harness import create_fault

SETTINGS = {"trigger.rate": "100Hz", "trigger.duration": "6s"}


def test_charge_no_dead_time_to_healthy_manager(cluster, has_fault):
    delay = "300ms" if has_fault else "10ms"
    report = cluster.run(SETTINGS, [create_fault("throttle", "trigger", at="1s", delay=delay)])
    assert "manager_link" not in report["dead_time_by_reason"], report["dead_time_by_cause"]
