"""Builds releases of release_selection.cpp that differ only in their libalgorithm.so."""

import subprocess
from pathlib import Path


def build_release(directory, kept_modulus):
    """The selection in `directory` keeps each event whose number `kept_modulus` divides."""
    directory.mkdir(parents=True)
    command = [
        "c++",
        "-std=c++17",
        "-shared",
        "-fPIC",
        "-I",
        Path("include").resolve(),
        Path(__file__).resolve().with_name("release_selection.cpp"),
    ]
    subprocess.run(
        [*command, f"-DKEPT_MODULUS={kept_modulus}", "-o", "libalgorithm.so"],
        cwd=directory,
        check=True,
    )
    subprocess.run(
        [*command, "-o", "libselection.so", "-L.", "-lalgorithm", "-Wl,-rpath,$ORIGIN"],
        cwd=directory,
        check=True,
    )
