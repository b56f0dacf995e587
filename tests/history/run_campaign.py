#!/usr/bin/python3
"""Runs seeded fault schedules with `talvik run`, and checks each history."""

import argparse
import collections
import contextlib
import functools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from check_answers import OUTCOME_NAMES
from check_history import check_history, format_result, read_client_records
from check_luminosity import check_good_blocks
from check_reports import check_outcome_table, check_report
from fault_schedule import draw_scenario, format_scenario, parse_quantity
from node_cluster import SUPERVISED_COMMAND, NodeCluster, create_host_table, list_nodes
from schedule_profiles import PROFILES, apply_profile
from step_runner import StepRunner, audit_cluster
from summarize_host import add_destination, summarize_host, summarize_storage, write_summary
from vanishing_destination import interrupt_destination

SOURCE_DIRECTORY = Path(__file__).resolve().parent
BUILD_DIRECTORY = SOURCE_DIRECTORY.parents[1] / "build"
TALVIK = os.environ.get("TALVIK_BINARY", str(BUILD_DIRECTORY / "bin/talvik"))
PLUGINS = os.environ.get("HISTORY_PLUGINS",
                         str(BUILD_DIRECTORY / "tests/history/libhistory_plugins.so"))
HARDWARE_PLUGINS = str(Path(PLUGINS).with_name("libhistory_hardware_plugins.so"))
# These tables of a schedule are not for Talvik.
CAMPAIGN_TABLES = ("step", "hardware", "transfer")
COMMAND_INTERVAL_S = 3
RUN_TIMEOUT_S = 120  # For each run, beyond the launcher's own stall detection.


def write_scenario(scenario, directory):
    has_hardware = "hardware" in scenario
    for name in ("fragments", "selection", *["trigger"] * has_hardware):
        scenario[name]["plugin"] = HARDWARE_PLUGINS if has_hardware else PLUGINS
        scenario[name].setdefault("parameters", {})["record_directory"] = str(directory / "records")
    path = directory / "scenario.toml"
    path.write_text(format_scenario(
        {name: table for name, table in scenario.items() if name not in CAMPAIGN_TABLES}))
    return path


@contextlib.contextmanager
def run_script(name, *arguments, prefix=(), **options):
    """Runs a script of this directory until the context ends."""
    with subprocess.Popen([*prefix, *SUPERVISED_COMMAND, sys.executable, "-B",
                           SOURCE_DIRECTORY / name, *arguments], **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def create_client_command(config_path, directory, seed):
    return [sys.executable, "-B", SOURCE_DIRECTORY / "record_client.py", "--talvik", TALVIK,
            "--config", config_path, "--output", directory / "client.jsonl", "--seed", str(seed),
            "--command-interval", str(COMMAND_INTERVAL_S)]


def wait_for_nodes(launcher, directory):
    """Returns the prefix of a command in the launcher's network, or None if `launcher` exits."""
    while "nodes ready" not in (directory / "launcher.log").read_text():
        if launcher.poll() is not None:
            return None
        time.sleep(0.02)
    namespaces = [option for name, option in (("user", "--user"), ("net", "--net"))
                  if not os.path.samefile(f"/proc/{launcher.pid}/ns/{name}",
                                          f"/proc/self/ns/{name}")]
    return namespaces and ["nsenter", "-t", str(launcher.pid), "--preserve-credentials",
                           *namespaces]


def start_transfers(stack, prefix, scenario, directory):
    if scenario.get("transfer", {}).get("process_count", 0):
        subprocess.run([TALVIK, "format", "--destination", directory / "destination"], check=True,
                       stdout=subprocess.DEVNULL)
    if scenario.get("transfer", {}).get("has_outages"):
        stack.enter_context(interrupt_destination(directory / "destination", scenario["seed"]))
    for _ in range(scenario.get("transfer", {}).get("process_count", 0)):
        log = stack.enter_context((directory / "transfer.log").open("a"))
        stack.enter_context(run_script(
            "transfer_loop.py", TALVIK, "transfer", directory / "destination", "--config",
            directory / "data/cluster.toml", "--follow", "--prune", "--redundant", prefix=prefix,
            stdout=log, stderr=log))


def complete_transfer(directory):
    """Transfers what is left from the stopped cluster, and returns the failures."""
    result = subprocess.run([TALVIK, "transfer", directory / "destination", "--data",
                             directory / "data", "--allow-lost-trigger-record"], text=True,
                            capture_output=True)
    return [f"talvik transfer failed: {result.stderr}"] if result.returncode else []


def kill_watchdog(launcher):
    """It would drain the run after the launcher's end."""
    if launcher.poll() is not None:
        return
    os.kill(launcher.pid, signal.SIGSTOP)  # A stopped launcher cannot react to the watchdog's end.
    os.waitid(os.P_PID, launcher.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    for child in Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children").read_text().split():
        with contextlib.suppress(OSError):
            if Path(f"/proc/{child}/comm").read_text().strip() == "talvik-watchdog":
                os.kill(int(child), signal.SIGKILL)


def record_history(scenario, directory, crash_time=None):
    """Takes the runs of `scenario` in `directory`, and returns the failures of the two processes.

    Kills the launcher and its watchdog, and so every node, `crash_time` seconds after start-up.
    """
    with (directory / "launcher.log").open("w") as log:
        launcher = subprocess.Popen(
            [TALVIK, "run", write_scenario(scenario, directory), "--data", directory / "data",
             "--report", directory / "report.json"], stdout=log, stderr=log)
    client = None
    try:
        with contextlib.ExitStack() as stack:
            if (prefix := wait_for_nodes(launcher, directory)) is not None:
                client = subprocess.Popen(prefix + create_client_command(
                    directory / "data/cluster.toml", directory, scenario["seed"]))
                start_transfers(stack, prefix, scenario, directory)
            launcher.wait(crash_time or RUN_TIMEOUT_S * scenario["trigger"]["runs"])
    except subprocess.TimeoutExpired:
        pass
    finally:
        kill_watchdog(launcher)
        launcher.kill()
        if client:
            client.terminate()
    # An early crash can end the client before it has installed its signal handler.
    return [f"{name} exited with status={process.wait()}"
            for name, process, crash_signal in (("talvik run", launcher, signal.SIGKILL),
                                                ("the client", client, signal.SIGTERM))
            if process and process.wait() not in (0, -crash_signal if crash_time else 0)]


def record_steps(scenario, directory):
    """Executes the steps of `scenario` without the launcher, and returns the failures."""
    config_path = write_scenario({**scenario, "host": [create_host_table(directory)]}, directory)
    with (NodeCluster(TALVIK, config_path, list_nodes(scenario["cluster"])) as cluster,
          (directory / "client.jsonl").open("a") as output):
        client = subprocess.Popen(create_client_command(config_path, directory, scenario["seed"]))
        try:
            failures = StepRunner(cluster, output).run_steps(scenario["step"])
        finally:
            client.terminate()
        if client.wait() != 0:
            failures.append(f"the client exited with status={client.returncode}")
    failures += audit_cluster(cluster)
    shutil.copy(config_path, directory / "data/cluster.toml")  # As the launcher does.
    return failures


def crash_cluster(scenario, directory, crash_time):
    """Kills the whole cluster in run 1. No report lists its faults, so writes them to a file."""
    failures = record_history(scenario, directory, crash_time)
    (directory / "launcher.log").rename(directory / "crashed-launcher.log")
    cluster = scenario["cluster"]
    nodes = ["trigger:0", *(f"manager:{index}" for index in range(3)),
             *(f"readout:{index}" for index in range(cluster["readouts"]))]
    faults = [{"run": 1, "action": "kill", "nodes": nodes, "start_s": crash_time,
               "end_s": crash_time}]
    for fault in scenario["fault"]:
        start = parse_quantity(fault["at"])
        # `talvik run` refuses to replace a disk in a directory that already holds a run.
        replaces_disk = fault.pop("disk", "intact") != "intact"
        if fault["run"] == 1 and start < crash_time:
            faults += replaces_disk * [{"run": 1, "action": "replace_disk", "start_s": start,
                                        "nodes": [fault["target"]]}]
            peers = [node for node in nodes if node.startswith(fault.get("peers", ""))]
            faults.append({"run": 1, "action": fault["action"], "nodes": [fault["target"]],
                           "peers": peers or [fault["peers"]], "start_s": start,
                           "end_s": min(start + parse_quantity(fault.get("for", 0)), crash_time)})
    (directory / "crash.json").write_text(json.dumps({"faults": faults}))
    scenario["trigger"]["runs"] -= 1
    return failures


def restore_log(directory):
    """Deletes every etcd disk, and rebuilds the log from the archives. Returns the failures.

    Commits that no archive has are lost, so this drops the answers that may rest on one. The
    outcome of an event is answered only from an archive.
    """
    data = directory / "data"
    etcd_directories = sorted(data.glob("etcd-*"))
    for path in etcd_directories:
        shutil.rmtree(path)
    subprocess.run([TALVIK, "format", "etcd", "--data", data], check=True, capture_output=True)
    result = subprocess.run([TALVIK, "restore-log", data, "--to", *etcd_directories], text=True,
                            capture_output=True)
    archived_count = max(len(summarize_storage(path)["ledger"]) for path in data.glob("storage-*"))
    records = read_client_records(directory / "client.jsonl")
    archived_time = max((record["sent"] for record in records
                         if record["type"] == "status" and not record["unconfirmed"]
                         and record["body"]["sequence"] <= archived_count), default=0)
    (directory / "client.jsonl").write_text("".join(
        json.dumps(record) + "\n" for record in records
        if record.get("received", 0) < archived_time
        or (record["type"] == "event" and record["body"].get("outcome") in OUTCOME_NAMES)))
    return [f"talvik restore-log failed: {result.stderr}"] if result.returncode else []


def read_report(path):
    return json.loads(path.read_text() or "{}") if path.exists() else {}


def read_outcome_table(directory, run_number):
    return subprocess.run([TALVIK, "outcomes", directory / "data", "--run", str(run_number)],
                          text=True, capture_output=True).stdout.splitlines()


def read_good_blocks(path):
    return json.loads(subprocess.run([TALVIK, "good-blocks", path], text=True,
                                     capture_output=True).stdout or "{}")


def load_history(directory):
    """Returns the arguments of check_history."""
    faults = [fault for name in ("crash.json", "report.json")
              for fault in read_report(directory / name).get("faults", [])]
    # The report does not say which restarts replaced a disk.
    scenario = tomllib.loads((directory / "scenario.toml").read_text())
    faults += [{"action": "replace_disk", "nodes": [fault["target"]], "run": fault.get("run"),
                "start_s": parse_quantity(fault.get("at", 0))}
               for fault in scenario.get("fault", []) if fault.get("disk", "intact") != "intact"
               and not fault["target"].startswith("readout")]
    summary = summarize_host(directory / "data", directory / "records", with_trigger_times=True)
    if (directory / "destination").exists():
        add_destination(summary, directory / "destination")
    return [summary], read_client_records(directory / "client.jsonl"), faults


def execute_schedule(scenario, directory, crash_time, loses_log):
    """Returns the failures."""
    with contextlib.ExitStack() as stack:
        if "hardware" in scenario:
            stack.enter_context(run_script(
                "trigger_hardware.py", "--records", directory / "records", "--rate",
                str(scenario["trigger"]["rate"]), "--type-fraction",
                str(sum(row["fraction"] for row in scenario["trigger"].get("type", []))),
                stdout=subprocess.PIPE)).stdout.readline()
        if "step" in scenario:
            return record_steps(scenario, directory)
        failures = crash_cluster(scenario, directory, crash_time) if crash_time else []
        failures += restore_log(directory) if loses_log else []
        failures += record_history(scenario, directory)
    return failures + (complete_transfer(directory) if "transfer" in scenario else [])


def check_scenario(scenario, directory, crash_time=None, loses_log=False):
    directory.mkdir(parents=True)
    (directory / "client.jsonl").touch()
    (directory / "schedule.toml").write_text(format_scenario(scenario))
    failures = execute_schedule(scenario, directory, crash_time, loses_log)
    summaries, client_records, faults = load_history(directory)
    write_summary(summaries[0], directory / "host.summary")
    history = check_history(summaries, client_records, faults)
    history.statistics.update("disk_faults" if fault["action"] == "replace_disk" else "faults"
                              for fault in faults)
    for failure in failures:
        history.report("progress", f"{failure}; see the logs in {directory}")
    report = read_report(directory / "report.json")
    for crash in report.get("crashes", []):
        history.report("crashes", str(crash))
    check_report(history, report)
    for name in ("data", *["destination"] * ("transfer" in scenario)):
        check_good_blocks(history, read_good_blocks(directory / name))
    for run in history.runs.values():
        check_outcome_table(history, run, read_outcome_table(directory, run.number))
    return history


def check_seed(arguments, seed):
    scenario = (tomllib.loads(arguments.scenario.read_text()) if arguments.scenario
                else draw_scenario(seed, arguments.runs, arguments.duration))
    if arguments.profile:
        apply_profile(scenario, arguments.profile)
    if arguments.hardware:
        scenario["hardware"] = {}
    directory = arguments.output.resolve() / f"seed-{seed}"
    crash_time = random.Random(seed).uniform(0.1, 1) * arguments.duration
    has_crash = arguments.crash or arguments.lose_log
    history = check_scenario(scenario, directory, crash_time if has_crash else None,
                             arguments.lose_log)
    print(f"seed {seed}: {format_result(history)}", flush=True)
    if not history.violations:
        shutil.rmtree(directory)
    return history.statistics + collections.Counter(failed_seeds=int(bool(history.violations)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="keeps each failed seed's data")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=1, help="clusters at a time")
    parser.add_argument("--runs", type=int, default=2, help="runs of each cluster")
    parser.add_argument("--duration", type=float, default=10, help="seconds of each run")
    parser.add_argument("--scenario", type=Path, help="repeats this schedule instead of drawing")
    parser.add_argument("--crash", action="store_true",
                        help="kills the whole cluster in the first run, and starts it again")
    parser.add_argument("--lose-log", action="store_true",
                        help="as --crash, but deletes the etcd disks and runs `talvik restore-log`")
    parser.add_argument("--profile", choices=[*PROFILES, "mixed"],
                        help="concentrates the schedule on one mechanism")
    parser.add_argument("--hardware", action="store_true",
                        help="takes the triggers from trigger_hardware.py, not from the generator")
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with ProcessPoolExecutor(arguments.jobs) as executor:
        totals = sum(executor.map(functools.partial(check_seed, arguments), seeds),
                     collections.Counter())
    print(f"total of {len(seeds)} seeds: {dict(sorted(totals.items()))}")
    return 1 if totals["failed_seeds"] else 0


if __name__ == "__main__":
    raise SystemExit(main())
