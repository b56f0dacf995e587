"""The launcher, with a source whose `create` fails while its device is absent."""

import signal
import subprocess
from pathlib import Path

import pytest

from harness import Cluster, wait_until

SOURCE = rb"""
#include <stdio.h>
#include <unistd.h>
#include "talvik/plugin.h"
static int instance;
static void* create(const talvik_plugin_context* context, char* error, size_t capacity) {
  snprintf(error, capacity, "the device is not ready\ncheck its cable");
  if (access(DEVICE_PATH ".blocked", F_OK) == 0) {
    fputs("create is blocked\n", stderr);
    while (access(DEVICE_PATH ".blocked", F_OK) == 0) usleep(10000);
  }
  return access(DEVICE_PATH, F_OK) == 0 ? &instance : NULL;
}
static int return_zero(void) { return 0; }
const talvik_source_plugin* talvik_get_source_plugin(void) {
  static const talvik_source_plugin table = {TALVIK_ABI_VERSION, "device", "1",
      create, (void*)return_zero, (void*)return_zero, (void*)return_zero};
  return &table;
}
"""
SHARED_SOURCE = rb"""
#include <unistd.h>
#define talvik_get_source_plugin_v2 get_echo_plugin
#define TABLE_SIZE sizeof(talvik_source_plugin_v2)
#include "echo_source.c"
#undef talvik_get_source_plugin_v2
static void* open_device(const talvik_source_context* context, char* error, size_t capacity) {
  if (context->source != 0 || access(FAULT_PATH, F_OK) != 0)
    return create_source(context, error, capacity);
  snprintf(error, capacity, "the device does not answer");
  return NULL;
}
const talvik_source_plugin_v2* talvik_get_source_plugin_v2(void) {
  static talvik_source_plugin_v2 plugin;
  plugin = *get_echo_plugin();
  plugin.create = open_device;
  return &plugin;
}
"""


def count_in_log(cluster: Cluster, name: str, text: str) -> int:
    return (cluster.data_directory / f"logs/{name}.log").read_text().count(text)


@pytest.fixture
def settings(cluster: Cluster) -> dict:
    library = cluster.directory / "source.so"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DDEVICE_PATH="{cluster.directory}/device"', "-I",
                    Path(__file__).parents[2] / "include", "-x", "c", "-", "-o", library],
                   input=SOURCE, check=True)
    return {"fragments.plugin": library, "restart.budget": 2}


@pytest.mark.parametrize("command", ["run", "up"])
def test_report_all_lines_of_create_error(cluster: Cluster, settings: dict, command: str) -> None:
    result = cluster.call(command, cluster.write_scenario(settings), "--data",
                          cluster.data_directory, check=False)
    assert result.returncode == 2
    assert "the device is not ready check its cable" in result.stderr


@pytest.mark.parametrize("device_returns", [True, False])
def test_retry_create_beyond_restart_budget(cluster: Cluster, settings: dict,
                                            device_returns: bool) -> None:
    device = cluster.directory / "device"
    device.touch()
    cluster.up(settings)
    device.unlink()
    cluster.signal_node("readout:0", signal.SIGKILL)
    wait_until(lambda: count_in_log(cluster, "readout-0", "failed in create")
               > settings["restart.budget"] or count_in_log(cluster, "launcher", "stays down"))
    assert count_in_log(cluster, "launcher", "stays down") == 0
    if device_returns:
        device.touch()
        wait_until(lambda: count_in_log(cluster, "readout-0", "info: started") == 2)
        cluster.wait_for_status(lambda status: status["ready"])
    cluster.down()


def test_retry_create_with_exhausted_restart_budget(cluster: Cluster, settings: dict) -> None:
    device = cluster.directory / "device"
    device.touch()
    cluster.up(settings | {"restart.budget": 1})
    device.unlink()
    cluster.signal_node("readout:0", signal.SIGKILL)
    wait_until(lambda: count_in_log(cluster, "launcher", "failed in create"))
    device.touch()
    wait_until(lambda: count_in_log(cluster, "readout-0", "info: started") == 2
               or count_in_log(cluster, "launcher", "stays down"))
    assert count_in_log(cluster, "launcher", "stays down") == 0
    cluster.signal_node("readout:0", signal.SIGKILL)
    wait_until(lambda: count_in_log(cluster, "launcher", "stays down"))
    cluster.down()


def test_stop_during_retry_of_create(cluster: Cluster, settings: dict) -> None:
    device = cluster.directory / "device"
    device.touch()
    cluster.up(settings)
    device.unlink()
    cluster.signal_node("readout:0", signal.SIGKILL)
    wait_until(lambda: count_in_log(cluster, "launcher", "failed in create"))
    device.with_suffix(".blocked").touch()
    wait_until(lambda: count_in_log(cluster, "readout-0", "create is blocked"))
    cluster.down()


@pytest.fixture
def shared_settings(cluster: Cluster) -> dict:
    """One process has all sources, and the `create` of source 0 fails while "fault" exists."""
    library = cluster.directory / "shared.so"
    repository = Path(__file__).parents[2]
    subprocess.run(["cc", "-shared", "-fPIC", f'-DFAULT_PATH="{cluster.directory}/fault"',
                    f"-I{repository}/include", f"-I{repository}/tests/plugins", "-x", "c", "-",
                    "-o", library], input=SHARED_SOURCE, check=True)
    return {"fragments.plugin": library, "cluster.sources_per_process": 4, "trigger.duration": None}


def test_run_other_sources_of_process_without_masked_device(cluster: Cluster,
                                                            shared_settings: dict) -> None:
    cluster.up(shared_settings)
    cluster.control("mask", "0")
    cluster.control("start")
    cluster.wait_for_events()
    (cluster.directory / "fault").touch()
    cluster.signal_node("readout:0", signal.SIGTERM)
    wait_until(lambda: count_in_log(cluster, "readout-0", "failed in create"))
    triggered_count = cluster.wait_for_status(bool)["triggered"]
    cluster.wait_for_status(lambda status: status["decided_below"] > triggered_count + 500)
    cluster.control("stop")
    cluster.control("start")
    cluster.wait_for_events()
    assert count_in_log(cluster, "launcher", "failed in create") == 0


@pytest.mark.parametrize("is_running", [False, True])
def test_retry_create_of_unmasked_source_in_shared_process(cluster: Cluster, shared_settings: dict,
                                                           is_running: bool) -> None:
    cluster.up(shared_settings | {"manager.source_timeout": "2s"})
    if is_running:
        cluster.control("start")
        cluster.wait_for_events()
    (cluster.directory / "fault").touch()
    cluster.signal_node("readout:0", signal.SIGTERM)
    wait_until(lambda: count_in_log(cluster, "launcher", "source=0: plug-in"))
    (cluster.directory / "fault").unlink()
    if not is_running:
        wait_until(lambda: count_in_log(cluster, "readout-0", "info: started")
                   > 1 + count_in_log(cluster, "readout-0", "starting without source=0"))
        cluster.wait_for_status(lambda status: status["ready"])
        cluster.control("start")
    triggered_count = cluster.wait_for_status(bool)["triggered"]
    cluster.wait_for_status(lambda status: status["decided_below"] > triggered_count + 500)
