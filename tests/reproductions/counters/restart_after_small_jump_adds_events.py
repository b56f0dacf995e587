"""The hardware delivers no records, and its trigger counter jumps by 16. The trigger node restarts
3 s later, and the run stops after 3 s more. It must have exactly the events that fired. In the
control, the counter does not jump."""

import signal
import time

from detector_harness import IS_CONTROL, run_test


def test_outcome_count(cluster):
    cluster.start_emulator("--sources", 2, "--rate", 1000)
    cluster.start_cluster(2, 1000, trigger_plugin="fault", size="2500B", block="1s")
    cluster.set_trigger_fault("drops_records", 1)
    cluster.send_control("start")
    time.sleep(3.4)
    cluster.set_trigger_fault("event_offset", 0 if IS_CONTROL else 16)
    time.sleep(3)
    cluster.signal_node("trigger", 0, signal.SIGKILL)
    time.sleep(3)
    outcome_count = cluster.stop_run()["triggered"]
    trigger_count = len(cluster.load_hardware_log()["trigger"])
    return outcome_count != trigger_count, f"expected {trigger_count} outcomes, got {outcome_count}"


run_test(test_outcome_count)
