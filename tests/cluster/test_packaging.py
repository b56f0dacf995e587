"""The installed program and the Debian package, outside the checkout."""

import json
import shutil
import subprocess

import pytest

from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, check_balance

BUILD_DIRECTORY = BINARY.parents[1]


def run_program(*arguments, **options):
    result = subprocess.run(list(map(str, arguments)), text=True, capture_output=True,
                            timeout=TIMEOUT_SECONDS, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def install_with_cmake(directory):
    """Returns the location of the files, and the prefix that the systemd units must name."""
    prefix = directory / "prefix"
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix)
    return prefix, prefix


def extract_package(directory):
    run_program("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    [package] = directory.glob("talvik_*.deb")
    dependencies = run_program("dpkg-deb", "--field", package, "Depends")
    for name in ("etcd-server", "libcpp-httplib", "libgrpc++", "libisal"):
        assert name in dependencies
    run_program("dpkg-deb", "--extract", package, directory / "root")
    return directory / "root/usr", "/usr"


@pytest.mark.parametrize("install", [install_with_cmake, extract_package])
def test_installed_program_takes_a_run(cluster, install):
    location, prefix = install(cluster.directory)
    for path in ("include/talvik/plugin.h", "lib/talvik/libtalvik_preload.so",
                 "share/talvik/monitoring/alerts.yml", "share/doc/talvik/CHANGELOG.md",
                 "share/doc/talvik/docs/guides/deployment.md"):
        assert (location / path).is_file()
    unit = (location / "lib/systemd/system/talvik.service").read_text()
    assert f"ExecStart={prefix}/bin/talvik up " in unit
    for name in ("talvik.service", "talvik-node@.service"):
        assert "\nLimitMEMLOCK=infinity\n" in (location / "lib/systemd/system" / name).read_text()

    program = location / "bin/talvik"
    run_program(program, "run", location / "share/talvik/scenarios/demo.toml", "--data", "data",
                "--report", "report.json", "--set", "cluster.readouts=4", "--set",
                "trigger.rate=500Hz", "--set", "trigger.duration=1s",
                cwd=cluster.directory, env=cluster.environment)
    report = json.loads(cluster.report_path.read_text())
    check_balance(report)
    assert report["triggered"] > 0
    assert str(location) in run_program(
        "/usr/bin/python3", "-B", "-c", "import talvik; print(talvik.__file__)",
        cwd=cluster.directory, env={"PYTHONPATH": location / "lib/python3/dist-packages"})

    # The program must have used the installed plug-ins, not those of the build directory.
    shutil.rmtree(location / "lib/talvik")
    result = subprocess.run([program, "run", cluster.write_scenario(), "--data", "other"],
                            cwd=cluster.directory, env=cluster.environment, text=True,
                            capture_output=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 2 and str(location) in result.stderr


def test_example_cluster_file_is_valid(cluster):
    shutil.copy(REPOSITORY / "packaging/cluster.toml", cluster.directory)
    cluster.call("credentials", cluster.directory / "credentials")
    nodes = cluster.call("check", cluster.directory / "cluster.toml", "--nodes").stdout
    assert "192.0.2.42" in nodes
