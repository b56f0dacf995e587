#!/usr/bin/env python3
"""Checks Talvik's promises under faults. Run it with the product's checkout as working directory.

A profile is a schedule of profiles.py or chaos.py and any features of features.py, joined by "+".
Round i uses the seed --seed + i and the profiles in rotation. Each round runs in its own network
namespace, so its client can reach no other cluster. Needs Python 3.11, cc, unshare, ip and nft;
the schedules of chaos.py and operator_errors.py, and "outages", also need root and setpriv.
The feature "upgrade" needs the target talvik_next_release. The profiles that
mutations.py names also check that each of their mutations is detected.
The exit status is 0 if no promise is violated, 1 if one is, and 2 if a round could not be checked.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True

from checker import Checker  # noqa: E402
from cluster import BINARY  # noqa: E402
from features import FEATURES  # noqa: E402
from mutations import MUTATIONS, run_mutations  # noqa: E402
from profiles import DEFAULT_PROFILES, SCHEDULES, Round  # noqa: E402
from record import load_record  # noqa: E402
from workload import FEATURE_RATES_HZ  # noqa: E402

SCRIPT_PATH = Path(__file__).resolve()


def parse_profile(text):
    schedule, *features = text.split("+")
    if schedule not in SCHEDULES or set(features) - FEATURES.keys():
        message = (
            f"expected SCHEDULE[+FEATURE...] of {list(SCHEDULES)} and {list(FEATURES)}, got"
            f" {text!r}"
        )
        raise argparse.ArgumentTypeError(message)
    return text


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=len(DEFAULT_PROFILES))
    parser.add_argument("--jobs", type=int, default=3, help="concurrent clusters")
    parser.add_argument("--profile", nargs="+", type=parse_profile, default=DEFAULT_PROFILES)
    parser.add_argument("--keep", type=Path, help="directory for the records of failed rounds")
    parser.add_argument("--promises", nargs="+", help="only these, such as B1, set the exit status")
    parser.add_argument("--recheck", type=Path, nargs="+", help="check these kept rounds again")
    parser.add_argument("--round-directory", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def build_libraries(output_directory):
    for name in ("plugins.so", "hardware_plugins.so", "sync_trace.so", "hardware"):
        output_path = output_directory / name
        options = ["-shared", "-fPIC", "-ldl"] if output_path.suffix else ["-lm"]
        source_path = SCRIPT_PATH.parent / f"{output_path.stem}.c"
        subprocess.run(
            ["cc", "-O2", "-Iinclude", source_path, "-o", output_path, *options], check=True
        )


def execute_round(profile, seed, directory):
    """Runs and checks one round inside its network namespace, and writes result.json."""
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    Round(profile, seed, directory, directory.parent).record_history()
    record, oracle = load_record(directory, directory.parent)
    checker = Checker(record, oracle).run_checks()
    if profile in MUTATIONS and not record.stalls:
        results = run_mutations(record, oracle, checker.violations)
        if undetected := [name for name, is_detected in results.items() if not is_detected]:
            raise RuntimeError(f"the checker did not detect the mutations {undetected}")
        checker.counts["detected_mutations"] = len(results)
    result = {
        "violations": checker.violations,
        "counts": checker.counts,
        "figures": checker.figures,
    }
    (directory / "result.json").write_text(json.dumps(result))


def spawn_round(profile, seed, work_directory, keep_directory):
    """Returns the round's result, or None if it could not be checked."""
    directory = work_directory / f"round-{seed}"
    command = ["unshare", "--net"] + (["--map-root-user"] if os.geteuid() else [])
    command += [sys.executable, SCRIPT_PATH, "--profile", profile, "--seed", str(seed)]
    variables = {
        "PROMISE_RATE_HZ": str(FEATURE_RATES_HZ[name])
        for name in profile.split("+")
        if name in FEATURE_RATES_HZ
    }
    if "upgrade" in profile.split("+"):
        link = work_directory / f"build-{seed}"
        link.symlink_to(BINARY.parents[1])
        variables["TALVIK_BINARY"] = str(link / "bin/talvik")
    process = subprocess.run(
        [*command, "--round-directory", directory], env=os.environ | variables, check=False
    )
    result = None if process.returncode else json.loads((directory / "result.json").read_text())
    lines = [f"--profile {profile} --seed {seed} --rounds 1: "]
    if result:
        counts = result["counts"]
        lines[0] += f"{counts['events']} events, {counts['faults']} faults, {result['figures']}"
        for check, messages in result["violations"].items():
            lines.append(f"  VIOLATION {check} ({len(messages)}): {messages[0]}")
    else:
        lines[0] += f"not checked, exit status {process.returncode}"
    print("\n".join(lines), flush=True)
    if result and keep_directory:
        keep_directory.mkdir(parents=True, exist_ok=True)
        with open(keep_directory / "rounds.jsonl", "a") as file:
            sizes = {check: len(messages) for check, messages in result["violations"].items()}
            file.write(
                json.dumps(
                    {"profile": profile, "seed": seed, "counts": counts, "violations": sizes}
                )
                + "\n"
            )
    if keep_directory and directory.exists() and (not result or result["violations"]):
        keep_directory.mkdir(parents=True, exist_ok=True)
        (directory / "records/device.memory").unlink(missing_ok=True)
        for path in [*directory.glob("data/etcd-*"), *directory.glob("old-[es]*")]:
            shutil.rmtree(path)
        shutil.move(directory, keep_directory / directory.name)
    shutil.rmtree(directory, ignore_errors=True)
    return result


def recheck_rounds(directories, library_directory):
    status = 0
    for directory in directories:
        checker = Checker(*load_record(directory, library_directory)).run_checks()
        print(f"{directory.name} {checker.record.profile}: {checker.figures}")
        for check, messages in checker.violations.items():
            status = 1
            print(
                f"  VIOLATION {check} ({len(messages)}):"
                + "".join(f"\n    {text}" for text in messages[:3])
            )
    return status


def main():
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.environ["PATH"] += os.pathsep + "/usr/sbin" + os.pathsep + "/sbin"
    if arguments.round_directory:
        execute_round(arguments.profile[0], arguments.seed, arguments.round_directory)
        return 0
    with tempfile.TemporaryDirectory(prefix="promises-") as name:
        build_libraries(Path(name))
        if arguments.recheck:
            return recheck_rounds(arguments.recheck, Path(name))

        def spawn_indexed_round(index):
            profile = arguments.profile[index % len(arguments.profile)]
            return spawn_round(profile, arguments.seed + index, Path(name), arguments.keep)

        with ThreadPoolExecutor(arguments.jobs) as executor:
            results = list(executor.map(spawn_indexed_round, range(arguments.rounds)))
    totals, violated_checks = Counter(), set()
    for result in filter(None, results):
        totals.update(result["counts"])
        violated_checks.update(
            check
            for check in result["violations"]
            if not arguments.promises or check.split()[0] in arguments.promises
        )
    print(json.dumps(totals, sort_keys=True))
    print(
        f"{len(violated_checks)} violated checks in {totals['events']} events, "
        f"{totals['faults']} faults, {len(results) - results.count(None)} of {len(results)} rounds"
    )
    return 1 if violated_checks else 2 if None in results else 0


if __name__ == "__main__":
    sys.exit(main())
