"""Steps and queries of the tests with the example detector."""

import csv
from pathlib import Path

from detector_support import run_command
from harness import REPOSITORY, wait_until
from run_support import talvik

OPEN_RUN = {"trigger.duration": None, "restart.policy": "never", "manager.source_timeout": "5s"}
PHYSICS_TYPES = [{"id": 1}, {"id": 2}, {"id": 3}]


def read_log_rows(detector, kind, run_number=1):
    """Returns the emulator's rows of `kind`, with integer values, once that run has stopped."""
    wait_until(lambda: f"\nstop,{run_number}," in detector.log_path.read_text())
    with detector.log_path.open() as log:
        return [{name: int(row[name]) for name in ("time_ns", "value", "type")}
                for row in csv.DictReader(log)
                if row["kind"] == kind and row["run"] == str(run_number)]


def wrap_plugins(cluster, detector, **variables):
    """Returns the settings that select wrapped_plugins.cpp, which reads `variables`."""
    library_path = cluster.directory / "libwrapped.so"
    run_command("c++", "-std=c++20", "-shared", "-fPIC", "-I", REPOSITORY / "include", "-o",
                library_path, Path(__file__).with_name("wrapped_plugins.cpp"), "-ldl")
    for name, value in {"directory": detector.build_directory, **variables}.items():
        cluster.environment[f"DETECTOR_{name.upper()}"] = str(value)
    return {"trigger.plugin": library_path, "fragments.plugin": library_path}


def list_misassigned_events(cluster, detector):
    """Returns the stored events of run 1 whose fragments have the stamp of another trigger."""
    triggers = read_log_rows(detector, "trigger")
    return [event for event in talvik.Run(cluster.data_directory, 1)
            if event.trigger_time_ns not in (None, triggers[event.number]["time_ns"])]
