"""Pruning follows mounts to the storage of a destination. See also mount_table_test.cpp."""

import subprocess

import pytest

from harness import BINARY, TIMEOUT_SECONDS
from transfer_support import read_summary, take_run


def call_with_mounts(cluster, directory, mounts, *arguments):
    """Runs talvik in `directory`, in a mount namespace, after the shell commands `mounts`."""
    commands = [*mounts, f"'{BINARY}' format --destination tier-0 first second", 'exec "$@"']
    prefix = ["unshare", "--mount", "sh", "-c", " && ".join(commands), "sh"]
    if subprocess.run([*prefix, "true"], cwd=directory).returncode != 0:
        pytest.skip("this user cannot create these mounts")
    return subprocess.run(
        [*prefix, BINARY, *arguments, "--run", "1", "--prune", "--config", cluster.config_path],
        cwd=directory, env=cluster.environment, capture_output=True, text=True,
        timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("mounts, message", [
    (["mount -t tmpfs none other", "mkdir other/lower other/upper other/work",
      "mount -t overlay -o lowerdir=other/lower,upperdir=$PWD/other/upper,workdir=other/work "
      "none tier-0"], "in memory"),
    (["mkdir -p node/export", "mount --bind node/export tier-0"], "inside the cluster's directory"),
], ids=["overlay", "bind"])
def test_refuse_to_prune_through_a_mount(cluster, tmp_path, mounts, message):
    cluster.up()
    take_run(cluster, 100)
    for name in ("tier-0", "other"):
        (tmp_path / name).mkdir()
    (tmp_path / "node").symlink_to(cluster.data_directory / "storage-0")
    for arguments in (["transfer", "tier-0", "--redundant"], ["copy", "--to", "tier-0/copy"]):
        result = call_with_mounts(cluster, tmp_path, mounts, *arguments)
        assert result.returncode == 2 and message in result.stderr
    assert read_summary(cluster)["pruned_blocks"] == 0


def test_count_an_overlay_and_its_disk_as_one_copy(cluster, tmp_path):
    cluster.up()
    take_run(cluster, 100)
    mounts = ["mkdir -p first second lower upper work",
              "mount -t overlay -o lowerdir=lower,upperdir=$PWD/upper,workdir=work none second"]
    result = call_with_mounts(cluster, tmp_path, mounts, "transfer", "first", "second")
    assert result.returncode == 2 and "on different disks" in result.stderr
    assert read_summary(cluster)["pruned_blocks"] == 0
