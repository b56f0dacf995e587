"""The fixture `detector`: examples/udp_detector, built outside the tree, and its emulator."""

import fcntl
import json
import os
import shutil
import subprocess
import sys

import pytest

from harness import BINARY, REPOSITORY, wait_until


def run_command(*arguments, **options):
    result = subprocess.run(list(map(str, arguments)), text=True, capture_output=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture(scope="session")
def build_directory(tmp_path_factory):
    """All workers of a test session share one build."""
    root = tmp_path_factory.getbasetemp()
    root = (root.parent if "PYTEST_XDIST_WORKER" in os.environ else root) / "udp_detector"
    root.mkdir(exist_ok=True)
    with (root / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (root / "source").exists():
            run_command("cmake", "--install", BINARY.parents[1], "--prefix", root / "prefix",
                        "--component", "plugin_headers")
            shutil.copytree(REPOSITORY / "examples/udp_detector", root / "source")
            run_command("cmake", "-S", root / "source", "-B", root / "build", "-G", "Ninja",
                        "-DCMAKE_BUILD_TYPE=None", f"-DCMAKE_PREFIX_PATH={root / 'prefix'}")
        run_command("cmake", "--build", root / "build", "--parallel", 2)
    return root / "build"


class Detector:
    def __init__(self, build_directory, cluster):
        self.build_directory = build_directory
        self.cluster = cluster
        self.log_path = cluster.directory / "detector.csv"
        self.process = None
        self.port = 0

    def start(self, *options, rate_hz=500):
        """Starts the emulator, and returns the settings that connect a cluster to it."""
        self.process = subprocess.Popen(
            list(map(str, [self.build_directory / "detector_emulator", "--port", self.port,
                           "--rate", rate_hz, "--log", self.log_path, *options])),
            stdout=subprocess.PIPE)
        self.port = int(self.process.stdout.readline().split(b":")[-1])
        return {"trigger.plugin": self.build_directory / "libudp_trigger.so",
                "trigger.parameters": {"port": self.port},
                "fragments.plugin": self.build_directory / "libudp_source.so",
                "fragments.parameters": {"port": self.port},
                "fragments.max_size": "500B"}

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.communicate()
            self.process = None

    def count_rows(self, kind):
        return self.log_path.read_text().count(f"\n{kind},")

    def wait_for_rows(self, kind, row_count):
        first_count = self.count_rows(kind)
        wait_until(lambda: self.count_rows(kind) >= first_count + row_count)

    def compare_log(self):
        """Requires that all runs of the report agree with the log; returns the last's figures."""
        output = run_command(
            sys.executable, REPOSITORY / "examples/udp_detector/compare_log.py", self.log_path,
            self.cluster.data_directory, self.cluster.report_path,
            env={**os.environ, "PYTHONPATH": BINARY.parents[1] / "python"})
        return json.loads(output.splitlines()[-1])


@pytest.fixture
def detector(build_directory, cluster):
    instance = Detector(build_directory, cluster)
    yield instance
    instance.stop()
