"""Clusters whose nodes have file systems of their own."""

import subprocess

import pytest

from harness import BINARY


def start_with_small_disks(cluster, settings, faults, capacities):
    """Starts the cluster in a mount namespace. `capacities` maps node directories to bytes."""
    mounts = []
    for name, capacity in capacities.items():
        (cluster.data_directory / name).mkdir(exist_ok=True)
        mounts.append(f"mount -t tmpfs -o size={capacity} tmpfs {name}")
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c",
               " && ".join([*mounts, 'exec "$@"']), "sh"]
    if subprocess.run([*command, "true"], cwd=cluster.data_directory).returncode != 0:
        pytest.skip("this user cannot create a mount namespace")
    result = subprocess.run(
        [*command, BINARY, "up", cluster.write_scenario(settings, faults), "--data", ".",
         "--init"],
        cwd=cluster.data_directory, env=cluster.environment, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
