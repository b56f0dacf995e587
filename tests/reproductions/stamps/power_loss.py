"""The hardware loses power after TRIGGER_COUNT triggers. Every fragment reaches its readout, but
the last trigger records do not reach the trigger node."""

import signal
import time

from detector_harness import wait_until

TRIGGER_COUNT = 6000
RATE_HZ = 10000


def check_outcome_count(
    cluster, lost_record_count, readout_count=2, restarts_trigger=False, **faults
):
    """Returns whether the number of outcomes differs from TRIGGER_COUNT, and a description."""
    cluster.set_faults(
        trigger_end=TRIGGER_COUNT - lost_record_count,
        fragment_end=TRIGGER_COUNT,
        first_stale_stamp=TRIGGER_COUNT,
    )
    cluster.set_faults(**faults)
    cluster.start_emulator("--sources", readout_count, "--rate", RATE_HZ)
    cluster.start_cluster(readout_count, RATE_HZ, trigger_plugin="fault", source_plugin="fault")
    cluster.send_control("start")
    if not wait_until(cluster.has_lost_power, 20, 0.005):
        raise RuntimeError(f"{TRIGGER_COUNT} triggers have not fired after 20 s")
    time.sleep(0.1)  # The emulator must reach fragment_end. The plug-ins discard later triggers.
    cluster.kill_emulator()
    cluster.start_emulator("--sources", readout_count, "--rate", RATE_HZ)
    if restarts_trigger:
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
