"""The launcher for separate machines, with loopback addresses as hosts."""

import json
import sys

from detector_support import run_command
from harness import BINARY, REPOSITORY, create_host_network

LAUNCHER = [sys.executable, "-B", REPOSITORY / "bench/farms/hosts/run_hosts.py"]


def test_measure_run_on_three_hosts(tmp_path, build_directory):
    network = create_host_network()
    addresses = [f"{network}.{index + 2}" for index in range(3)]
    outputs = [tmp_path / f"output-{index}" for index in range(3)]
    run_command(BINARY, "credentials", tmp_path / "credentials", addresses[0])

    def run_on_hosts(action, *arguments):
        for index, output in enumerate(outputs):
            run_command(*LAUNCHER, action, "--index", index, "--data", tmp_path / f"data-{index}",
                        "--output", output, "--talvik", BINARY, *arguments)

    try:
        run_on_hosts(
            "start", REPOSITORY / "bench/farms/scenarios/whole_farm.toml",
            "--hosts", ",".join(addresses), "--credentials", tmp_path / "credentials",
            "--layout", "control+trigger+readout:1,storage+filter:2", "--filter-stripe", 2,
            "--detector", build_directory, "--sample-interval", 0.5, "--set", "trigger.rate=100Hz",
            "--set", "cluster.readouts=2", "--set", "cluster.filters=4")
        run_on_hosts("run", "--duration", 3)
    finally:
        run_on_hosts("stop")
    report = json.loads((outputs[0] / "run-1.json").read_text())["report"]
    assert report["audit"]["ok"] and report["triggered"] > 0
    assert "2 x storage+filter: busy" in run_command(*LAUNCHER, "summarize", *outputs)
