"""Bad input gets exit status 2 and a message with the cause, before any run starts."""

import re
import resource
import socket
import subprocess
from pathlib import Path

import pytest

from harness import BINARY


def check_refusal(cluster, expected_text, *arguments, settings=None, **options):
    result = cluster.call("run", cluster.write_scenario(settings), "--data",
                          cluster.data_directory, *arguments, check=False, **options)
    assert result.returncode == 2, result.stderr
    assert expected_text in result.stderr
    assert not (cluster.data_directory / "logs").exists()


@pytest.mark.parametrize("settings, expected_text", [
    ({"trigger.rat": "1kHz"}, "trigger.rat"),
    ({"cluster.storage_nodes": 1}, "cluster.storage_nodes"),
    ({"selection.plugin": "missing-selection.so"}, "missing-selection.so"),
    ({"fragments.plugin": "missing-source.so"}, "missing-source.so"),
    ({"etcd.program": "missing-etcd"}, "missing-etcd"),
    ({"tcp.congestion_control": "nonesuch"}, "nonesuch"),
    ({"cluster.readouts": 400, "readout.buffer_size": "10GB"}, "4000.0 GB of readout buffers"),
])
def test_refuse_scenario(cluster, settings, expected_text):
    check_refusal(cluster, expected_text, settings=settings)
    assert not cluster.data_directory.exists()


def test_refuse_cluster_beyond_file_limit(cluster):
    check_refusal(cluster, "the limit (ulimit -Hn) is 128", "--set", "cluster.readouts=200",
                  preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128)))


def test_refuse_port_in_use(cluster):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
        check_refusal(cluster, f"127.0.0.1:{port}: Address already in use",
                      settings={"cluster.base_port": port})


def test_refuse_unwritable_report(cluster):
    check_refusal(cluster, "--report", "--report", cluster.directory / "missing/report.json")


def test_refuse_file_as_data_directory(cluster):
    cluster.data_directory.write_text("text")
    check_refusal(cluster, "cannot use the data directory")


@pytest.mark.parametrize("name", ["cluster.toml", "storage-0"])
def test_keep_unknown_file_in_data_directory(cluster, name):
    cluster.data_directory.mkdir()
    (cluster.data_directory / name).write_text("seed = 2\n")
    check_refusal(cluster, name)
    assert (cluster.data_directory / name).read_text() == "seed = 2\n"


@pytest.mark.parametrize("text, expected_text", [
    ("", "is empty"),
    ("\ufeff# To do.\r\n[cluster]\r\n", "is empty"),
    ("seed =\u00a01", "seed =\\xa01"),
    ('selection.plugin = "missing.so"', "missing.so"),
    ('fragments.plugin = "missing.so"', "missing.so"),
    ('fragments.group = [{sources = "1", plugin = "missing.so"}]', "missing.so"),
    ('trigger.plugin = "missing.so"', "missing.so"),
    ('selection.plugin = "scenario.toml"', "scenario.toml"),
    ('selection.path = [{name = "misspelled"}]', "misspelled"),
    ('tcp.congestion_control = "nonesuch"', "nonesuch"),
    ('security.tls_directory = "misspelled"', "misspelled"),
    ('fragments = {mean_size = "55MB", distribution = "fixed"}\ncluster.readouts = 20',
     "the largest event is 1.1GB"),
])
def test_check_names_defect(cluster, text, expected_text):
    cluster.scenario_path.write_text(text)
    result = cluster.call("check", cluster.scenario_path, check=False)
    assert result.returncode == 2 and expected_text in result.stderr


def test_check_refuses_congestion_control_that_only_root_may_use(cluster):
    available, allowed = (
        set(Path(f"/proc/sys/net/ipv4/tcp_{kind}_congestion_control").read_text().split())
        for kind in ("available", "allowed"))
    if available <= allowed:
        pytest.skip("every user may use every algorithm")
    result = cluster.call("check", cluster.write_scenario({
        "tcp.congestion_control": min(available - allowed),
        "host": [{"address": "127.0.0.1", "data_directory": cluster.data_directory, "nodes": [
            "trigger", "manager", "etcd", "readout", "filter", "storage"]}]}), check=False)
    assert result.returncode == 2 and "tcp_allowed_congestion_control" in result.stderr


def test_refuse_directory_of_newer_build(cluster):
    cluster.run({"trigger.duration": "200ms"})
    path = cluster.data_directory / "storage-0/identity"
    label = path.read_text().splitlines()[0] + "\nledger version 1000\n"
    path.write_text(label)
    result = cluster.call("node", "storage", "--config", cluster.config_path, "--id", 0,
                          check=False)
    assert result.returncode == 2 and "a build with ledger version 1000" in result.stderr
    assert path.read_text() == label


def test_refuse_file_with_deep_dotted_key(cluster):
    cluster.scenario_path.write_text("[selection]\n" + "a." * 100_000 + "a = 1\n")
    result = cluster.call("check", cluster.scenario_path, check=False)
    assert result.returncode == 2 and "scenario.toml:2: a key or value is nested" in result.stderr


@pytest.mark.parametrize("name", ["api.crt", "api.key", "etcd.crt", "etcd.key"])
def test_check_needs_the_certificates_of_local_nodes(cluster, name):
    directory = cluster.directory / "credentials"
    cluster.call("credentials", directory)
    path = cluster.write_scenario({"security.tls_directory": directory})
    cluster.call("check", path)
    (directory / name).unlink()
    result = cluster.call("check", path, check=False)
    assert result.returncode == 2 and name in result.stderr


@pytest.mark.parametrize("table", ["fragments", "trigger"])
@pytest.mark.parametrize("command", ["run", "up"])
def test_refuse_plugin_without_entry_point(cluster, table, command):
    library = cluster.directory / "empty.so"
    subprocess.run(["cc", "-shared", "-x", "c", "-", "-o", library], input=b"", check=True)
    result = cluster.call(command, cluster.write_scenario({f"{table}.plugin": library}), "--data",
                          cluster.data_directory, check=False)
    assert result.returncode == 2 and "empty.so" in result.stderr
    assert not list(cluster.data_directory.glob("logs/readout*"))


UNREADY_SOURCE = b"""
#include <stdlib.h>
#include "talvik/plugin.h"
__attribute__((constructor)) static void open_device(void) { if (FAILS_IN_LOAD) exit(3); }
static void* return_null(void) { return NULL; }
const talvik_source_plugin* talvik_get_source_plugin(void) {
  static const talvik_source_plugin table = {TALVIK_ABI_VERSION, "unready", "1",
      (void*)return_null, (void*)return_null, (void*)return_null, (void*)return_null};
  return &table;
}
"""


def write_unready_scenario(cluster, fails_in_load=0):
    library = cluster.directory / "unready.so"
    subprocess.run(["cc", "-shared", "-fPIC", f"-DFAILS_IN_LOAD={fails_in_load}", "-I",
                    Path(__file__).parents[2] / "include", "-x", "c", "-", "-o", library],
                   input=UNREADY_SOURCE, check=True)
    return cluster.write_scenario({"fragments.plugin": library})


@pytest.mark.parametrize("command", ["check", "up"])
def test_accept_plugins_with_different_libraries_of_one_soname(cluster, command: str) -> None:
    plugins = []
    for version in range(2):
        directory = cluster.directory / f"version-{version}"
        directory.mkdir()
        compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-x", "none", "-o"]
        vendor_library = directory / "libvendor.so"
        plugins.append(directory / "source.so")
        subprocess.run([*compiler, vendor_library, "-Wl,-soname,libvendor.so"],
                       input=b"int status_%d = 0;" % version, check=True)
        subprocess.run([*compiler, plugins[-1], f"-DFAILS_IN_LOAD=status_{version}", vendor_library,
                        f"-Wl,-rpath,{directory}", "-I", Path(__file__).parents[2] / "include"],
                       input=b"extern int status_%d;" % version + UNREADY_SOURCE, check=True)
    scenario = cluster.write_scenario({"fragments.plugin": plugins[0],
                                       "fragments.group": [{"sources": "1", "plugin": plugins[1]}]})
    if command == "check":
        cluster.call("check", scenario)
    else:  # The readouts start, and then fail in `create`.
        result = cluster.call("up", scenario, "--data", cluster.data_directory, check=False)
        assert list(cluster.data_directory.glob("logs/readout*")), result.stderr


def test_fail_check_of_plugin_that_exits_in_load(cluster) -> None:
    result = cluster.call("check", write_unready_scenario(cluster, fails_in_load=1), check=False)
    assert result.returncode == 1 and "unready.so" in result.stderr


def is_restarted(unit, exit_status):
    text = (Path(__file__).parents[2] / f"packaging/systemd/{unit}.service.in").read_text()
    final_statuses = " ".join(re.findall(r"(?m)^RestartPreventExitStatus=(.*)", text)).split()
    return (re.search(r"(?m)^Restart=(always|on-failure)$", text) is not None
            and str(exit_status) not in final_statuses)


@pytest.mark.parametrize("fails_in_load, cause, exit_status",
                         [(0, "failed in create", 2), (1, "status 3", 1)])
def test_let_service_restart_if_device_of_source_is_not_ready(cluster, fails_in_load, cause,
                                                              exit_status):
    result = cluster.call("up", write_unready_scenario(cluster, fails_in_load), "--data",
                          cluster.data_directory, "--foreground", check=False)
    assert result.returncode == exit_status and cause in result.stderr
    assert is_restarted("talvik", exit_status)


def test_restart_node_unit_after_failed_create(cluster):
    cluster.call("up", write_unready_scenario(cluster), "--data", cluster.data_directory,
                 "--foreground", check=False)
    result = cluster.call("node", "readout", "--id", 0, "--config", cluster.config_path,
                          check=False)
    assert result.returncode == 2 and "failed in create" in result.stderr
    assert is_restarted("talvik-node@", 2)


@pytest.mark.parametrize("command", ["run", "up"])
def test_exit_with_status_2_and_restart_service_after_failed_create(cluster, command):
    result = cluster.call(command, write_unready_scenario(cluster), "--data",
                          cluster.data_directory, check=False)
    assert result.returncode == 2 and "failed in create" in result.stderr
    assert is_restarted("talvik", 2)


def test_check_refuses_oversized_menu(cluster):
    library = BINARY.parent.parent / "lib/talvik/libbuiltin_selection.so"
    path = cluster.write_scenario({"selection.plugin": library,
                                   "selection.parameters.gains": [1.001] * 45_000})
    result = cluster.call("check", path, check=False)
    assert result.returncode == 2 and "the limit is 786432" in result.stderr


def test_run_file_whose_resolved_text_exceeds_the_file_limit(cluster, detector):
    settings = detector.start()
    settings["trigger.parameters"]["gains"] = [1.001] * 120_000
    cluster.up(settings)
    cluster.control("start")
    cluster.wait_for_events()
    cluster.down()
    cluster.audit()
    assert cluster.config_path.stat().st_size > 2 << 20
    settings["trigger.parameters"]["gains"] = [0.1] * 200_000
    result = cluster.call("check", cluster.write_scenario(settings), check=False)
    assert result.returncode == 2 and "the limit is 3145728" in result.stderr
