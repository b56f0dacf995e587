"""Exit status 0 means that the whole output was written, and replaced nobody else's."""

import itertools
import subprocess

import h5py
import pytest

from harness import BINARY, TIMEOUT_SECONDS, Cluster
from selection_support import find_plugin


@pytest.fixture(scope="module")
def recorded(module_directory):
    cluster = Cluster(module_directory / "cluster")
    cluster.run()
    yield cluster
    assert not cluster.close()


def export_with_fault(cluster, output, **variables):
    """See tests/plugins/export_faults.c for the `variables`."""
    preload = f"{cluster.environment.get('LD_PRELOAD', '')}:{find_plugin('export_faults')}"
    return subprocess.run(
        [BINARY, "export", cluster.data_directory, "--run", "1", "--output", output], text=True,
        env={**cluster.environment, "LD_PRELOAD": preload, **variables}, capture_output=True,
        timeout=TIMEOUT_SECONDS)


def test_publish_no_export_after_one_failed_write(recorded, tmp_path):
    for number in itertools.count(1):
        result = export_with_fault(recorded, tmp_path / "run.h5",
                                   TALVIK_TEST_FAILED_WRITE=str(number))
        if "injected" not in result.stderr:
            break
        assert result.returncode == 1 and "No space left" in result.stderr, number
        assert not list(tmp_path.iterdir()), number
    assert number > 50 and result.returncode == 0


@pytest.mark.parametrize("variables", [
    {}, {"TALVIK_TEST_NO_RENAME_FLAGS": "1"},
    {"TALVIK_TEST_NO_RENAME_FLAGS": "1", "TALVIK_TEST_NO_HARD_LINKS": "1"}
], ids=["rename", "link", "neither"])
def test_keep_a_file_that_appears_during_an_export(recorded, tmp_path, variables):
    output = tmp_path / "run.h5"
    result = export_with_fault(recorded, output, TALVIK_TEST_CREATED_FILE=str(output), **variables)
    assert result.returncode == 2 and "already exists" in result.stderr
    assert list(tmp_path.iterdir()) == [output] and output.stat().st_size == 0
    output.unlink()
    assert export_with_fault(recorded, output, **variables).returncode == 0
    assert list(tmp_path.iterdir()) == [output]
    with h5py.File(output) as file:
        assert file.attrs["run"] == 1


def call_with_output(cluster, output, *arguments):
    return subprocess.run([BINARY, *map(str, arguments)], env=cluster.environment, stdout=output,
                          stderr=subprocess.PIPE, text=True, timeout=TIMEOUT_SECONDS)


def test_fail_if_standard_output_is_full(recorded):
    data = recorded.data_directory
    for arguments in (["good-blocks", data], ["runs", data, "--json"], ["log", data],
                      ["event", 1, 5, "--data", data], ["summary", data], ["audit", data],
                      ["dump", data, "--run", 1, "--count", 1], ["replay", data, "--run", 1],
                      ["--version"]):
        with open("/dev/full", "w") as output:
            result = call_with_output(recorded, output, *arguments)
        assert result.returncode == 1 and "write" in result.stderr, arguments


def test_end_a_watch_quietly_only_if_its_reader_has_left(cluster):
    cluster.up()
    watch = ["status", "--watch", "--data", cluster.data_directory]
    with open("/dev/full", "w") as output:
        result = call_with_output(cluster, output, *watch)
    assert result.returncode == 1 and "No space left" in result.stderr
    with subprocess.Popen(["true"], stdin=subprocess.PIPE) as reader:
        assert call_with_output(cluster, reader.stdin, *watch).returncode == 0
