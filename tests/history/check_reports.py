"""Checks what `talvik audit` and `talvik outcomes` report against the history."""

import collections
import csv
import math

from check_accounting import LATENCY_LIMIT_NS, sum_dead_time
from history_model import get_batch_key

QUANTILES = {"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1}


def check_quantiles(history, subject, reported, latencies):
    """A quantile is never below the exact one, and at most 0.1% or 1 us above it."""
    latencies = sorted(latency for latency in latencies if latency is not None)
    for name, fraction in QUANTILES.items() if latencies else ():
        exact = latencies[math.ceil(round(fraction * len(latencies), 6)) - 1] / 1e6
        if not exact - 1e-6 <= reported[name] <= exact + max(exact / 1000, 0.001) + 1e-6:
            history.report("reports", f"{subject} has {name}={reported[name]}; exact={exact}")


def check_recorded_fraction(history, run, report):
    counts = collections.Counter(
        "recorded" if not outcome.missing
        else "masked" if outcome.get_name() == "rejected" else "incomplete"
        for outcome in run.outcomes.values())
    counts["vetoed"] = sum(block["vetoed"] for block in run.luminosity_blocks)
    if not counts.total():
        return
    causes = dict(report["unrecorded_by_cause"])
    reported = {"recorded": report["recorded_fraction"],
                **{name: causes.pop(name, 0) for name in ("incomplete", "masked")},
                "vetoed": sum(causes.values())}
    # Only hardware can have dead time in which it counts no vetoes.
    uncounted_time = run.progress.get(max(run.progress, default=0), {}).get("uncounted_time", 0)
    limit = sum_dead_time(run.luminosity_blocks) if run.has_hardware else 0
    expected_time = (uncounted_time + run.get_correction("start_delay")) / 1e9
    if uncounted_time > limit or abs(report["uncounted_time_s"] - expected_time) > 1e-6:
        history.report("reports", f"run={run.number} has uncounted_time_s="
                                  f"{report['uncounted_time_s']}; the ledger has {expected_time}, "
                                  f"and allows {limit / 1e9}")
    elif expected_time:
        uncounted_share = expected_time / report["duration_s"]
        reported["vetoed"] -= uncounted_share
        reported = {name: share / (1 - uncounted_share) for name, share in reported.items()}
    if any(abs(reported[name] * counts.total() - counts[name]) > 0.01 for name in reported):
        history.report("reports", f"run={run.number} has fractions={reported} for counts={counts}")


def check_run_report(history, run, report):
    subject = f"the report of run={run.number}"
    expected = {**run.count_outcomes(run.outcomes), "triggered": len(run.trigger_times),
                "vetoed": sum(block["vetoed"] for block in run.luminosity_blocks)}
    if not run.has_lost_record:
        latencies = {event: run.get_latency(event)
                     for event in run.outcomes.keys() & run.trigger_times.keys()}
        expected["late"] = sum(latency is None or latency > LATENCY_LIMIT_NS
                               for latency in latencies.values())
        check_quantiles(history, subject, report["latency_ms"], latencies.values())
        check_quantiles(history, f"{subject}, accepted,", report["accepted_latency_ms"],
                        (latency for event, latency in latencies.items()
                         if run.outcomes[event].get_name() == "accepted"))
    history.expect_equal("reports", subject, {name: report[name] for name in expected}, expected)
    check_recorded_fraction(history, run, report)
    dead_time = report["dead_time_fraction"] * report["duration_s"]
    if abs(dead_time - sum_dead_time(run.luminosity_blocks) / 1e9) > 1e-5:
        history.report("reports", f"{subject} has dead_time={dead_time}, unlike the ledger")


def check_report(history, report):
    for run_report in report.get("runs", []):
        if run := history.runs.get(run_report["run"]):
            check_run_report(history, run, run_report)
        else:
            history.report("reports", f"the ledger lacks run={run_report['run']} of the report")


def check_outcome_table(history, run, lines):
    """`lines` is the output of `talvik outcomes`."""
    rows = list(csv.DictReader(lines))
    if [int(row["event"]) for row in rows] != sorted(run.outcomes):
        history.report("reports", f"`talvik outcomes` lists other events for run={run.number}")
        return
    for row in rows:
        outcome = run.outcomes[int(row["event"])]
        pairs = history.holders[get_batch_key(outcome.block)] if outcome.kept else [set()]
        listed = set(map(int, row["storage_nodes"].split()))
        holders = listed if history.is_pruned(outcome.block) and listed in pairs else pairs[-1]
        history.expect_equal(
            "reports", f"`talvik outcomes` for run={run.number} event={row['event']}",
            (row["outcome"], *(sorted(map(int, row[name].split()))
                               for name in ("missing_sources", "storage_nodes"))),
            (outcome.get_name(), sorted(outcome.missing), sorted(holders)))
