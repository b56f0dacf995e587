"""Runs the emulated detector with laser_selection.cpp, and computes the rates of its paths."""

import csv
import re
import subprocess
import sys
from pathlib import Path

from node_cluster import CHECKOUT, SetupError

sys.path.insert(0, str(CHECKOUT / "build/python"))


def start_cluster(cluster, calibration_rate_hz, settings="", trigger_source=None):
    """Starts the emulator at 1 kHz, and the nodes with the further TOML keys `settings`."""
    library = cluster.directory / "liblaser.so"
    source = Path(__file__).with_name("laser_selection.cpp")
    compiler = ["c++", "-std=c++17", "-shared", "-fPIC", f"-I{CHECKOUT / 'include'}"]
    subprocess.run([*compiler, source, "-o", library], check=True)
    detector = cluster.start_emulator(
        "--calibration-rate", calibration_rate_hz, trigger_source=trigger_source
    )
    cluster.start_nodes(
        f"""{detector}
        fragments.max_size = "2500B"
        selection.plugin = "{library}"
        selection.path = [
            {{ name = "laser", streams = ["calibration"] }},
            {{ name = "type_4", streams = ["physics"] }},
        ]
        {settings}
        """
    )


def transfer_run(cluster):
    """Returns the directory that has the stream directories of run 1."""
    destination = cluster.directory / "tier0"
    result = cluster.run_client("transfer", destination, "--allow-lost-trigger-record")
    if result.returncode != 0:
        raise SetupError(f"talvik transfer failed: {result.stderr}")
    return destination / "run-000001/streams"


def compute_documented_rate(stream_directory, path, **limits):
    """Calls compute_rate_hz as docs/luminosity.md prints it."""
    text = (CHECKOUT / "docs/luminosity.md").read_text()
    namespace = {}
    exec(re.search(r"```python\n(.*?)```", text, re.DOTALL).group(1), namespace)
    return namespace["compute_rate_hz"](stream_directory, 1, path, **limits)


def read_calibration_events(cluster):
    """Returns the numbers of the events of type 4 in the emulator's log."""
    with (cluster.directory / "detector.csv").open() as log:
        rows = list(csv.DictReader(log))
    return [int(row["value"]) for row in rows if row["kind"] == "trigger" and row["type"] == "4"]
