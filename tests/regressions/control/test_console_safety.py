"""The console names the run that a command affects, and the most severe alarm."""

import re

import pytest

from browser import Browser
from control_api import get_active_origin, read_token
from harness import wait_until
from run_support import ONE_MANAGER, start_run, take_run, wait_for_alarm


@pytest.fixture
def browser():
    browser = Browser()
    yield browser
    browser.driver.quit()


def open_console(cluster, browser):
    browser.driver.get(get_active_origin(cluster.wait_for_status(bool)))
    browser.driver.execute_script("sessionStorage.token = arguments[0]", read_token(cluster))
    browser.wait_for_text("#run-state", "running")


def test_name_the_run_in_each_dialog_and_disable_all_commands_of_a_stale_page(cluster, browser):
    cluster.up({**ONE_MANAGER, "trigger.duration": None})
    start_run(cluster)
    open_console(cluster, browser)
    menu_path = cluster.directory / "menu.toml"
    menu_path.write_text("[selection]\n")
    for selector, text in (("#target", "2"), ("#prescale-argument", "jet=5"),
                           ("#configure-argument", str(menu_path))):
        browser.find(selector).send_keys(text)
    for name in ("pause", "resync", "mask", "unmask", "drain", "undrain", "prescale", "configure",
                 "stop"):
        if browser.count("dialog[open]"):
            browser.find("#command-cancel").click()
        browser.open_dialog(name)
        assert re.search(r"run [12]\b", browser.find("#command-dialog").text, re.I), name
    with cluster.pause_nodes("manager:0"):
        wait_until(lambda: not browser.count("button[data-command]:enabled, "
                                             "#command-confirm:enabled"))


def test_name_a_critical_alarm_in_the_top_line_despite_dead_time(cluster, browser):
    settings = {**ONE_MANAGER, "trigger.duration": None, "readout.buffer_time": "300ms",
                "selection.extra_time": "4500us", "selection.extra_time_mode": "sleep",
                "selection.extra_time_distribution": "fixed", "selection.slots": 1,
                "storage.scrub_interval": "1s", "storage.segment_max_age": "1s"}
    cluster.up(settings)
    take_run(cluster)
    cluster.down()  # A running node could repair one copy before the other is gone.
    for path in cluster.data_directory.glob("storage-*/events/*/*.tve"):
        path.unlink()
    cluster.up(settings)
    wait_for_alarm(cluster, "data_loss")
    start_run(cluster)
    open_console(cluster, browser)
    cluster.wait_for_status(lambda status: status["recent"]
                            and (status["recent"]["dead_time_fraction"] or 0) > 0.01)
    message = wait_for_alarm(cluster, "data_loss")["message"]
    for _ in range(3):
        cluster.wait_for_events(500)
        wait_until(lambda: message in " ".join(browser.find("#diagnosis").text.split()), timeout=30)
