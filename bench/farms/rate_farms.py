#!/usr/bin/env python3
"""Searches the rated rate of generated farms, and prints each as a share of the farm's ceiling."""
import argparse
import concurrent.futures
import functools
import itertools
import json
import statistics
import subprocess
import sys
from pathlib import Path

from farm_model import Farm, compute_ceiling, find_bottleneck, fits_one_host
from generate_farm import draw_farm, format_scenario

HEADER = ("seed sources event_kB filters slots select_ms bottleneck   ceiling_hz rated_hz share "
          "block missed_above")


def rate_farm(options: argparse.Namespace, farm: Farm) -> tuple[float | None, str]:
    """Returns the share of the ceiling, or None after an error, and the farm's row of the table."""
    ceiling = compute_ceiling(farm)
    scenario = options.output / f"farm-{farm.seed}.toml"
    scenario.write_text(format_scenario(farm, ceiling))
    report_path = scenario.with_suffix(".json")
    report_path.unlink(missing_ok=True)
    if options.real:
        command = [options.programs / "talvik", "bench", scenario, "--report", report_path,
                   "--data", options.output, "--confirm-duration", options.duration]
    else:
        command = [options.programs / "talvik_simulate_farm", scenario, "--search", "--json",
                   "--set", f"trigger.duration={options.duration}"]
    result = subprocess.run(command + options.arguments, capture_output=True, text=True)
    scenario.with_suffix(".log").write_text(result.stdout + result.stderr)
    if not options.real and result.returncode == 0:
        report_path.write_text(result.stdout)
    row = (f"{farm.seed:4} {len(farm.list_fragment_sizes()):7} {farm.get_event_size() / 1e3:8.0f} "
           f"{farm.filter_count:7} {farm.slot_count:5} {farm.selection_time * 1e3:9.3g} "
           f"{find_bottleneck(farm)[0]:12} {ceiling:10.0f}")
    if not report_path.exists():
        return None, f"{row} exit status {result.returncode}: see {scenario.with_suffix('.log')}"
    report = json.loads(report_path.read_text())
    rate = report["rated_rate_hz"] or 0
    missed = " ".join((report.get("first_failure") or {}).get("missed", []))
    return rate / ceiling, (f"{row} {rate:8.0f} {rate / ceiling:5.2f} "
                            f"{report.get('mean_block_events', float('nan')):5.1f} {missed}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True,
                        help="the directory for each farm's scenario, report and log")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=30)
    parser.add_argument("--jobs", type=int, default=1, help="farms to simulate at a time")
    parser.add_argument("--duration", default="10s", help="of the run that confirms a rate")
    parser.add_argument("--real", action="store_true",
                        help="run `talvik bench`, and skip the seeds that do not fit one host")
    parser.add_argument("--programs", type=Path,
                        default=Path(__file__).resolve().parents[2] / "build" / "bin")
    parser.add_argument("arguments", nargs="*", help="after `--`: passed to the program")
    options = parser.parse_args()
    options.output.mkdir(parents=True, exist_ok=True)
    farms = (farm for farm in map(draw_farm, itertools.count(options.seed))
             if not options.real or fits_one_host(farm))
    print(HEADER)
    results = []
    with concurrent.futures.ProcessPoolExecutor(1 if options.real else options.jobs) as executor:
        for share, row in executor.map(functools.partial(rate_farm, options),
                                       itertools.islice(farms, options.count)):
            print(row, flush=True)
            results.append(share)
    shares = [share or 0 for share in results]
    print(f"farms={len(shares)} errors={results.count(None)} "
          f"median={statistics.median(shares):.2f} worst={min(shares):.2f}")
    return 1 if None in results else 0


if __name__ == "__main__":
    sys.exit(main())
