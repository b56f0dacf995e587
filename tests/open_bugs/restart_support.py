"""An installed copy of the program, for the tests of upgrades."""

import shutil
import subprocess

import harness

CURRENT_PROGRAM = harness.BINARY
NEXT_PROGRAM = CURRENT_PROGRAM.parents[1] / "next_release/bin/talvik"


def replace_file(source, path):
    """As dpkg does, so that the processes that run the old file keep it."""
    subprocess.run(["strip", "-o", path.with_suffix(".new"), source], check=True)
    path.with_suffix(".new").replace(path)


def install_program(cluster, monkeypatch):
    """Returns the path of an installed copy of the program, with which `cluster` runs."""
    prefix = cluster.directory / "prefix"
    shutil.copytree(CURRENT_PROGRAM.parents[1] / "lib/talvik", prefix / "lib/talvik",
                    ignore=shutil.ignore_patterns("tests", "talvik-export"))
    (prefix / "bin").mkdir()
    replace_file(CURRENT_PROGRAM, prefix / "bin/talvik")
    monkeypatch.setattr("harness.BINARY", prefix / "bin/talvik")
    return prefix / "bin/talvik"
