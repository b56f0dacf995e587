"""Gives a cluster the example detector's trigger, and one front end with a slow link."""

import subprocess
from pathlib import Path

from node_harness import SetupError, prepare_child

EXAMPLE = Path("examples/udp_detector").resolve()
# The selection keeps no event, so a mask makes none incomplete.
SETTINGS = {
    "cluster.readouts": 2,
    "trigger.rate": "4kHz",
    "fragments.max_size": "200B",
    "selection.accept_fraction": 0.0,
}


def build_detector(output_directory):
    compiler = ["g++", "-std=c++20", "-O0", f"-I{EXAMPLE}", "-Iinclude"]
    library = [*compiler, "-shared", "-fPIC", EXAMPLE / "detector_address.cpp"]
    commands = {
        "emulator": [*compiler, "-pthread", *(EXAMPLE / "emulator").glob("*.cpp")],
        "libtrigger.so": [*library, EXAMPLE / "udp_trigger.cpp"],
        "libsource.so": [*library, EXAMPLE / "udp_source.cpp"],
    }
    processes = [
        subprocess.Popen([*command, "-o", output_directory / name])
        for name, command in commands.items()
    ]
    if any([process.wait() for process in processes]):
        raise SetupError("the example detector does not compile")


def start_slow_detector(cluster):
    """readout:0 reads the front end, and readout:1 has the synthetic source."""
    build_detector(cluster.directory)
    # Each lost datagram is sent again after 50 ms, which limits the link to under 1 kHz.
    options = ["--rate=4000", "--sources=1", "--drop-fraction=0.02"]
    emulator = subprocess.Popen(
        [cluster.directory / "emulator", *options, "--log", cluster.directory / "detector.csv"],
        stdout=subprocess.PIPE,
        preexec_fn=prepare_child,
    )
    emulator.stdout.readline()
    address = {"address": "127.0.0.1", "port": 47000}
    source = {"plugin": str(cluster.directory / "libsource.so"), "parameters": address}
    cluster.write_config(
        {
            "trigger.plugin": str(cluster.directory / "libtrigger.so"),
            "trigger.parameters": address,
            "fragments.group": [{"name": "slow", "sources": "0"} | source],
        }
    )
    cluster.start_nodes()
    cluster.wait_until_ready()
