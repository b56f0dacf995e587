"""The counters of both front ends jump by 50, five triggers before the hardware loses power."""

import signal
import time

from detector_harness import wait_until

TRIGGER_COUNT = 6000
RATE_HZ = 10000


def check_outcome_count(cluster, unsent_fragment_count=0, restarts_trigger=False):
    """Returns whether the run has other events than the recorded triggers, and a description."""
    cluster.set_faults(
        trigger_end=TRIGGER_COUNT,
        fragment_end=TRIGGER_COUNT - unsent_fragment_count,
        first_misnumbered=TRIGGER_COUNT - 5,
        counter_offset=50,
    )
    cluster.start_emulator("--sources", 2, "--rate", RATE_HZ)
    cluster.start_cluster(2, RATE_HZ, trigger_plugin="fault", source_plugin="fault")
    cluster.send_control("start")
    if not wait_until(cluster.has_lost_power, 20, 0.005):
        raise RuntimeError(f"{TRIGGER_COUNT} triggers have not fired after 20 s")
    cluster.wait_for_last_fragments(2)
    cluster.kill_emulator()
    cluster.start_emulator("--sources", 2, "--rate", RATE_HZ)
    if restarts_trigger:
        time.sleep(2)
        cluster.signal_node("trigger", 0, signal.SIGKILL)
    if not wait_until(lambda: cluster.get_status().get("settled"), 40, 0.3):
        raise RuntimeError("the run has not settled after 40 s")
    status = cluster.get_status()
    outcomes = cluster.run_command("outcomes", cluster.data_directory, "--run", 1)
    print("last outcome:", outcomes.stdout.splitlines()[-1])
    blocks = cluster.open_run().load_luminosity_blocks()
    audit = cluster.run_command("audit", cluster.data_directory)
    return status["triggered"] != TRIGGER_COUNT, (
        f"expected {TRIGGER_COUNT} outcomes, got {status['triggered']}, with uncertain_events="
        f"{sum(blocks.get('uncertain_events', []))}, {status['incomplete']} incomplete and audit "
        f"exit status {audit.returncode}"
    )
