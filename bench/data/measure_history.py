#!/usr/bin/env python3
"""Takes many short runs, and times the commands on the last one as the history grows."""

import argparse
import shutil
import subprocess
import tempfile
from pathlib import Path

from local_cluster import wait_for_status
from measure_data_size import time_command

SCENARIO = """
cluster = { readouts = 2, filters = 2, storage_nodes = 2 }
trigger.rate = "1kHz"
fragments.mean_size = "100B"
"""


def take_run(binary: str, config: Path) -> None:
    subprocess.check_output([binary, "ctl", "start", "--duration", "100ms", "--force",
                             "--config", config])
    wait_for_status(binary, config, lambda status: status["state"] == "stopped")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/bin/talvik")
    parser.add_argument("--runs", type=int, nargs="+", default=[1, 100, 1000])
    arguments = parser.parse_args()
    binary = arguments.binary
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        data, scenario, copy = (Path(directory, name) for name in ("data", "s.toml", "copy"))
        config = data / "cluster.toml"
        scenario.write_text(SCENARIO)
        up = [binary, "up", str(scenario), "--data", str(data)]
        down = [binary, "down", "--data", str(data)]
        time_command("up", up)
        try:
            for previous_run, run in zip([0, *arguments.runs], arguments.runs):
                for _ in range(previous_run, run):
                    take_run(binary, config)
                subprocess.run(down, capture_output=True, check=True)
                shutil.rmtree(copy, ignore_errors=True)
                for command in (["summary"], ["audit"], ["copy", "--to", str(copy)]):
                    time_command(f"run={run} {command[0]}",
                                 [binary, *command, str(data), "--run", str(run)])
                size = sum(path.stat().st_size for path in copy.rglob("*.tv?"))
                print(f"run={run} copy_size={size / 1e6:.2f}MB")
                time_command(f"run={run} up", up)
        finally:
            subprocess.run(down, capture_output=True)


if __name__ == "__main__":
    main()
