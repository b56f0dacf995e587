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
