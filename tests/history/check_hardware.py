"""Checks each run against the trigger hardware's own log."""

from check_accounting import sum_dead_time

DEAD_TIME_TOLERANCE_NS = 1_000_000


def check_counters(history, run):
    counters = history.hardware_counters.get(run.number)
    if not counters:
        history.report("hardware", f"run={run.number} has ended, but the hardware never stopped it")
        return
    blocks = run.luminosity_blocks
    history.expect_equal("hardware", f"run={run.number} (end time, vetoed)",
                         (blocks[-1]["end_time"], sum(block["vetoed"] for block in blocks)),
                         (counters["time"], counters["vetoed"]))
    inactive_time = sum_dead_time(blocks) + sum(block["paused_time"] for block in blocks)
    if abs(inactive_time - counters["dead_time"]) > DEAD_TIME_TOLERANCE_NS:
        history.report("hardware", f"run={run.number} is dead or paused for {inactive_time} ns, "
                                   f"but the hardware for {counters['dead_time']} ns")


def check_hardware(history):
    """`one_outcome` compares the outcomes with the hardware's triggers."""
    for run in history.runs.values():
        if not run.has_hardware or not run.trigger_times or not run.luminosity_blocks:
            continue
        history.statistics.update(hardware_triggers=len(run.trigger_times),
                                  lost_hardware_records=len(run.unrecorded_events))
        check_counters(history, run)
