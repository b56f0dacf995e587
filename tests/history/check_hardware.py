"""Checks each run against the trigger hardware's own log."""

from check_accounting import get_constant_rate, get_tolerance, sum_dead_time

DEAD_TIME_TOLERANCE_NS = 1_000_000


def check_counters(history, run):
    counters = history.hardware_counters.get(run.number)
    if not counters:
        history.report("hardware", f"run={run.number} has ended, but the hardware never stopped it")
        return
    blocks = run.luminosity_blocks
    vetoed = sum(block["vetoed"] for block in blocks) + run.get_correction("paused_vetoed")
    history.expect_equal("hardware", f"run={run.number} (end time, vetoed)",
                         (blocks[-1]["end_time"], vetoed),
                         (counters["time"], counters["vetoed"]))
    inactive_time = sum_dead_time(blocks) + sum(block["paused_time"] for block in blocks)
    if abs(inactive_time - counters["dead_time"]) > DEAD_TIME_TOLERANCE_NS:
        history.report("hardware", f"run={run.number} is dead or paused for {inactive_time} ns, "
                                   f"but the hardware for {counters['dead_time']} ns")
    check_blocks(history, run, counters)


def count_paused_vetoes(run, block):
    return (run.get_correction("paused_vetoed", block["block"])
            - run.get_correction("paused_vetoed", block["block"] - 1))


def check_paused_vetoes(history, run):
    """Only the triggers that were offered in a block's paused time may leave its `vetoed`."""
    for block in run.luminosity_blocks:
        offered_count = get_constant_rate(run) * block["paused_time"] / 1e9
        limit = (offered_count + (get_tolerance(offered_count) if offered_count else 0)
                 + run.get_correction("uncertain_vetoed", block["block"]))
        if not 0 <= (count := count_paused_vetoes(run, block)) <= limit:
            history.report("hardware", f"paused_vetoed={count} exceeds limit={limit:.0f} in "
                                       f"block={block}")


def check_blocks(history, run, counters):
    """Each block has the hardware's own totals, within the uncertainty that it declares."""
    start = {"time": 0, "next_event": run.start["first_event"], "vetoed": 0, "dead_time": 0}
    readings = {row["time"]: row for row in [start, *counters["boundaries"], counters]}
    for block in run.luminosity_blocks:
        if (block["start_time"] or block["end_time"]) <= counters["start_time"]:
            continue  # The hardware joined the run after this boundary.
        first, last = (readings.get(block[name]) for name in ("start_time", "end_time"))
        if not first or not last:
            history.report("hardware", f"the hardware lacks a boundary of block={block}")
            continue
        uncertainty = run.get_uncertainty(block)
        time_error = uncertainty["uncertain_live_time"] + DEAD_TIME_TOLERANCE_NS
        veto_error = get_constant_rate(run) * time_error / 1e9
        vetoed = block["vetoed"] + count_paused_vetoes(run, block)
        history.statistics["hardware_blocks"] += 1
        for name, value, tolerance in (
                ("next_event", block["end_event"] - block["first_event"],
                 run.count_uncertain_events(block)),
                ("dead_time", sum_dead_time([block]) + block["paused_time"], time_error),
                ("vetoed", vetoed, veto_error + get_tolerance(vetoed + veto_error))):
            if abs(value - (last[name] - first[name])) > tolerance:
                history.report("hardware", f"{name} of the hardware rose by "
                               f"{last[name] - first[name]} in block={block} with {uncertainty}")


def check_hardware(history):
    """`one_outcome` compares the outcomes with the hardware's triggers."""
    for run in history.runs.values():
        if not run.has_hardware or not run.trigger_times or not run.luminosity_blocks:
            continue
        history.statistics.update(hardware_triggers=len(run.trigger_times),
                                  lost_hardware_records=len(run.unrecorded_events))
        check_counters(history, run)
        check_paused_vetoes(history, run)
