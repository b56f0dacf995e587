"""The console in a real browser, against a real cluster."""

import functools
import http.server
import json
import re
import signal
import threading
from pathlib import Path

import pytest
from selenium.webdriver import ActionChains, Keys

from browser import Browser
from control_api import TOKEN, get_active_node, get_active_origin, read_token, write_token
from harness import BINARY, wait_until

SWITCHED_SELECTION = BINARY.parents[1] / "lib/talvik/tests/libswitched_selection.so"


@pytest.fixture
def browser():
    browser = Browser()
    yield browser
    browser.driver.quit()


def read_balance(browser):
    return browser.driver.execute_script("""
        return ["triggered", "accepted", "rejected", "incomplete", "in_flight"].map(
            (id) => Number(document.getElementById(id).textContent.replaceAll(",", "")))""")


def open_console(cluster, browser):
    browser.driver.get(get_active_origin(cluster.wait_for_status(bool)))
    browser.driver.execute_script("sessionStorage.token = arguments[0]", read_token(cluster))


def test_name_the_latency_limit_of_the_run(cluster, browser):
    cluster.up({"manager.latency_limit": "5s"})
    cluster.control("start")
    cluster.wait_for_events()
    cluster.control("stop", "--timeout", "2min")
    open_console(cluster, browser)
    wait_until(browser.find("#compute-latency").is_displayed)
    browser.driver.execute_script("arguments[0].click()", browser.find("#compute-latency"))
    browser.wait_for_text("#latency-note", "Latency: median")
    assert "events over 5,000 ms" in browser.find("#latency-note").text


def test_show_that_a_failed_source_holds_the_trigger(cluster, browser):
    cluster.up({"manager.source_timeout": "3s"})
    cluster.control("start")
    open_console(cluster, browser)
    cluster.signal_node("readout:2", signal.SIGSTOP)
    browser.wait_for_text("#run-state", "trigger held")
    browser.wait_for_text("#alarms", "readout:2 down: the trigger is held")
    cluster.signal_node("readout:2", signal.SIGCONT)
    browser.wait_for_text("#run-state", "running")


def test_shift_takes_a_run(cluster, browser):
    cluster.up()
    origin = get_active_origin(cluster.wait_for_status(bool))
    browser.driver.get(origin)
    markup = "<img src=x onerror=alert(1)><b>&amp;</b>"
    browser.open_dialog("start")
    assert "api_token" in browser.confirm_dialog(user=markup, comment=markup)
    assert "api_token" in browser.confirm_dialog(command_token="пароль")
    assert "committed" in browser.confirm_dialog(command_token=read_token(cluster))
    wait_until(lambda: read_balance(browser)[1] > 0)
    triggered, *parts = read_balance(browser)
    assert triggered == sum(parts)
    browser.wait_for_text("#log", f"start, by {markup}: {markup}")
    browser.wait_for_text("#runs", f"{markup}: {markup}")
    assert browser.count("img, b") == 0
    browser.wait_for_element("#luminosity-blocks td")
    browser.wait_for_text("#paths", "Hz")
    assert not re.search("NaN|undefined", browser.find("main").text)
    browser.find("#lookup-event").send_keys("0\n")
    browser.wait_for_text("#event-result", "Run 1, event 0: ")

    cluster.signal_node("readout:2", signal.SIGSTOP)
    browser.wait_for_text("#diagnosis", "readout:2 does not respond")
    browser.wait_for_element("#readout-map :nth-child(3).unreachable.cause")
    browser.wait_for_text("#alarms", "has had no outcome")
    browser.find("#readout-map :nth-child(3)").click()
    browser.send_command("mask")
    browser.wait_for_element("#readout-map :nth-child(3).masked_down")
    browser.open_dialog("unmask")
    assert "readout:2 not delivering" in browser.confirm_dialog()
    assert "anyway" in browser.find("#command-confirm").text
    browser.find("#command-cancel").click()
    wait_until(lambda: read_balance(browser)[3] > 0)
    cluster.signal_node("readout:2", signal.SIGCONT)
    browser.wait_for_text("#readout-detail", "readout:2: masked, and responding")
    browser.send_command("stop")
    browser.wait_for_text("#run-state", "stopped")

    managers = tuple(cluster.wait_for_status(bool)["managers"])
    assert all(url.startswith(managers) for url in browser.driver.execute_script(
        "return performance.getEntriesByType('resource').map((entry) => entry.name)"))
    cluster.down()
    cluster.audit()


def press_enter(browser, is_repeated=False):
    browser.driver.execute_cdp_cmd("Input.dispatchKeyEvent", {
        "type": "keyDown", "key": "Enter", "code": "Enter", "text": "\r",
        "windowsVirtualKeyCode": 13, "autoRepeat": is_repeated})


def test_held_or_doubled_enter_does_not_confirm_stop(cluster, browser):
    cluster.up()
    open_console(cluster, browser)
    browser.send_command("start")  # The next dialog has the user's name filled in.
    browser.wait_for_element("button[data-command=stop]:enabled")
    browser.driver.execute_script("arguments[0].focus()", browser.find("[data-command=stop]"))
    for index in range(4):
        press_enter(browser, is_repeated=index > 0)
        assert browser.count("dialog[open]") == 1
    press_enter(browser)
    assert browser.count("dialog[open]") == 0
    assert "Stop" not in browser.find("#command-result").text
    assert cluster.wait_for_status(bool)["state"] == "running"


def test_show_working_filters_busiest_nodes_and_stages_of_late_event(cluster, browser):
    cluster.up({"cluster.filters": 1, "manager.latency_limit": "10ms", "selection.slots": 64,
                "selection.extra_time": "11ms", "selection.extra_time_mode": "sleep",
                "selection.extra_time_distribution": "fixed"})
    cluster.control("start")
    cluster.wait_for_events(1500)
    open_console(cluster, browser)
    browser.wait_for_element("#filter-map .ok")
    browser.wait_for_text("#busiest-nodes", "filter:0")
    browser.wait_for_text("#latency-plot", "overhead")
    browser.find("#lookup-event").send_keys("0\n")
    browser.wait_for_text("#event-result", "last source readout:")


def test_top_line_names_storage_node_that_is_down(cluster, browser):
    cluster.up({"cluster.storage_nodes": 3})
    cluster.control("start")
    cluster.wait_for_events()
    cluster.signal_node("storage:2", signal.SIGSTOP)
    open_console(cluster, browser)
    browser.wait_for_text("#alarms", "storage:2")
    browser.wait_for_text("#diagnosis", "storage:2")
    browser.wait_for_text("#transfer-backlog", "B, 0:0")
    assert browser.count("#diagnosis.ok") == 0
    # The advice changes when the manager declares the node down.
    cluster.wait_for_status(lambda status: status["alarms"] and (
        status["alarms"][0]["advice"].replace("`", "") in browser.find("#diagnosis").text))


def test_top_line_shows_three_whole_lines(browser):
    browser.driver.get((Path(__file__).parents[2] / "web/index.html").as_uri())
    assert browser.driver.execute_script("""
        const banner = document.getElementById("diagnosis");
        banner.innerHTML = "<strong>Alarm</strong>Run <code>talvik</code><strong>Run 1</strong>";
        return banner.scrollHeight - banner.clientHeight;""") == 0


def test_commands_name_their_run_and_their_user(cluster, browser):
    cluster.up({"trigger.first_event": 6000})
    cluster.control("start", "--comment", "first")
    cluster.wait_for_events()
    open_console(cluster, browser)
    browser.open_dialog("stop")
    assert browser.confirm_dialog() == "" and browser.count("dialog[open] #user:invalid")
    cluster.control("stop", "--timeout", "2min")
    cluster.control("start")
    browser.wait_for_text("#run-state", "Run 2")
    assert "is for run 1" in browser.confirm_dialog(user="Ada")
    assert cluster.wait_for_status(bool)["state"] == "running"

    browser.driver.execute_script("const {now} = Date; Date.now = () => now() + 8 * 3600e3")
    browser.find("#target").send_keys("1")
    browser.wait_for_element("button[data-command=drain]:enabled")
    wait_until(lambda: browser.count("dialog[open]") or ActionChains(browser.driver).double_click(
        browser.find("button[data-command=drain]")).perform())
    assert browser.find("#user").get_attribute("value") == ""
    browser.find("#user").send_keys("Борис")
    browser.driver.execute_script("comment.value = arguments[0]", "ж" * 600)
    ActionChains(browser.driver).double_click(browser.find("#command-confirm")).perform()
    browser.wait_for_text("#log", "drain filter:1, by Борис: " + "ж" * 600)
    browser.wait_for_element("#filter-map :nth-child(2).drained")

    browser.find("#lookup-run").send_keys("1")
    browser.find("#lookup-event").send_keys("6,000\n")
    browser.wait_for_text("#event-result", "Run 1, event 6000: ")
    assert "latency" in browser.find("#event-result").text
    browser.wait_for_text("#summary-title", "of run 1, not of the current run 2")
    browser.wait_for_text("#summary-note", "UTC · stopped")
    browser.find("#compute-latency").click()
    browser.wait_for_text("#latency-note", "Latency: median")
    assert not re.search("NaN|undefined", browser.find("#latency-note").text)
    assert "first" in browser.find("#log").text and "drain" not in browser.find("#log").text
    browser.find("#follow-current").click()
    browser.wait_for_text("#summary-note", "running")
    browser.find("#lookup-run").send_keys("99\n")
    browser.wait_for_text("#event-result", "run=99 does not exist")
    entries = json.loads(cluster.call("log", cluster.data_directory, "--json").stdout)
    assert [entry["message"] for entry in entries if entry["kind"] == "command"] == [
        "start", "stop", "start", "drain filter:1"]


def test_dialog_shows_the_run_and_is_disabled_without_a_manager(cluster, browser):
    cluster.up({"cluster.managers": 1})
    cluster.control("start")
    open_console(cluster, browser)
    browser.wait_for_text("#run-state", "running")
    browser.find("#target").send_keys("2")
    browser.open_dialog("mask")
    assert browser.find("#command-title").text == "Mask readout:2 in run 1"
    cluster.signal_node("manager:0", signal.SIGSTOP)
    browser.wait_for_element("body.stale #command-confirm:disabled")
    cluster.signal_node("manager:0", signal.SIGCONT)
    browser.wait_for_element("#command-confirm:enabled")


def test_menu_and_prescales_can_be_set_over_https(cluster, browser):
    credentials = cluster.directory / "credentials"
    cluster.call("credentials", credentials)
    cluster.up({"security.tls_directory": credentials})
    browser.driver.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
    open_console(cluster, browser)
    assert browser.driver.current_url.startswith("https://")
    menu_path = cluster.directory / "menu.toml"
    menu_path.write_text(f'[selection]\nplugin = "{SWITCHED_SELECTION}"\n')
    browser.wait_for_element("#configure-argument")
    browser.find("#configure-argument").send_keys(str(menu_path))
    browser.send_command("configure")
    browser.send_command("start")
    browser.wait_for_text("#run-totals", "selection switched")
    browser.wait_for_text("#recorded", "% of the offered triggers recorded")
    browser.find("#prescale-argument").send_keys("twentieth=2.5")
    browser.send_command("prescale")
    assert "from luminosity block" in browser.find("#command-result").text
    browser.wait_for_text("#paths", "Hz 2.5 ")


def test_console_works_on_a_phone_and_by_keyboard(cluster, browser):
    cluster.up()
    cluster.control("start")
    browser.emulate_phone()
    open_console(cluster, browser)
    browser.wait_for_element("button[data-command=stop]:enabled")
    location = browser.find("button[data-command=stop]").location
    cluster.control("drain", 1)
    cluster.signal_nodes(["readout:1", "filter:1", "storage:1"], signal.SIGSTOP)
    browser.wait_for_element("#alarms li:nth-child(3)")
    browser.wait_for_element("#filter-map :nth-child(2).drained_unreachable")
    assert browser.find("button[data-command=stop]").location == location
    assert browser.driver.execute_script("return document.documentElement.scrollWidth") == 390

    browser.find("button[data-command=undrain]").send_keys("")
    while not browser.count("#readout-map :focus"):
        ActionChains(browser.driver).send_keys(Keys.TAB).perform()
        assert not browser.count("#lookup-run:focus")
    ActionChains(browser.driver).send_keys(Keys.ARROW_RIGHT, Keys.ENTER).perform()
    browser.wait_for_text("#readout-detail", "readout:1: unreachable")
    assert browser.find("#target").get_attribute("value") == "readout:1"


def test_console_follows_failover_and_marks_stale_data(cluster, browser):
    cluster.up(write_token(cluster))
    cluster.control("start")
    status = cluster.wait_for_events()
    browser.driver.get(get_active_origin(status))
    browser.wait_for_text("#diagnosis", "token")
    browser.find("#token").send_keys("пароль\n")
    browser.driver.refresh()
    browser.wait_for_text("#diagnosis", "token")
    browser.find("#token").send_keys(TOKEN + "\n")
    browser.wait_for_text("#run-state", "running")

    cluster.signal_node(get_active_node(status), signal.SIGSTOP)
    browser.send_command("pause")
    browser.wait_for_text("#run-state", "paused")
    assert get_active_node(status) not in browser.find("#managers .active").text

    cluster.signal_nodes([f"manager:{index}" for index in range(3)], signal.SIGSTOP)
    browser.wait_for_element("body.stale #diagnosis.critical")
    assert "No current data for" in browser.find("#diagnosis").text
    assert browser.count("button[data-command]:enabled") == 0
    for index in range(3):
        cluster.signal_node(f"manager:{index}", signal.SIGCONT)
    browser.wait_for_element("body:not(.stale)")
    browser.send_command("resume")


def test_page_of_another_origin_cannot_send_commands(cluster, browser, tmp_path):
    cluster.up()
    origin = get_active_origin(cluster.wait_for_status(bool))
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        browser.driver.get(f"http://127.0.0.1:{server.server_port}/")
        server.shutdown()
    results = browser.driver.execute_script("""
        const request = {method: "POST", body: '{"command": "start"}'};
        return Promise.allSettled([
            fetch(arguments[0], {...request, headers: {"Content-Type": "application/json"}}),
            fetch(arguments[0], {...request, mode: "no-cors"}),
        ]).then((results) => results.map((result) => result.status))""", f"{origin}/v1/commands")
    assert results[0] == "rejected"

    browser.driver.get(origin.replace("127.0.0.1", "rebound.example") + "/v1/status")
    assert "is not a loopback name" in browser.driver.page_source
    assert cluster.wait_for_status(bool)["run"] == 0


def test_show_the_records_of_reduced_streams(cluster, browser):
    cluster.up({"selection.path": [{"name": "jet", "streams": ["scouting"]}],
                "selection.stream": [{"name": "scouting", "sources": "0", "reduce": "filter"}]})
    open_console(cluster, browser)
    cluster.control("start")
    browser.wait_for_text("#run-totals", "rejected with a record of")
