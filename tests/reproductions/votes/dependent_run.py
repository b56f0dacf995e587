"""Builds dependent_selection.cpp and its dependency, and returns a scenario that uses them."""

import subprocess

from cluster_harness import CHECKOUT, SCRIPT_DIRECTORY, compile_selection


def build_scenario(directory, definitions, selection_keys=""):
    source = "dependent_selection.cpp"
    compile_selection(source, directory / "libalgorithm.so", "ALGORITHM")
    command = ["c++", "-std=c++17", "-shared", "-fPIC", "-I", CHECKOUT / "include"]
    command += [f"-D{definition}" for definition in definitions]
    command += [SCRIPT_DIRECTORY / source, "-o", "libselection.so", "-L.", "-lalgorithm"]
    subprocess.run([*command, f"-Wl,-rpath,{directory}"], cwd=directory, check=True)
    return f"""
[cluster]
readouts = 2
filters = 2
managers = 1
etcd_members = 1
[trigger]
rate = "500Hz"
[fragments]
mean_size = "100B"
[selection]
plugin = "{directory}/libselection.so"
{selection_keys}
"""
