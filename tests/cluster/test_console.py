"""The console in a real browser, against a real cluster."""

import functools
import http.server
import signal
import threading

import pytest

from browser import Browser
from control_api import TOKEN, get_active_node, get_active_origin, read_token, write_token
from harness import wait_until


@pytest.fixture
def browser():
    browser = Browser()
    yield browser
    browser.driver.quit()


def read_balance(browser):
    return browser.driver.execute_script("""
        return ["triggered", "accepted", "rejected", "incomplete", "in_flight"].map(
            (id) => Number(document.getElementById(id).textContent.replaceAll(",", "")))""")


def test_shift_takes_a_run(cluster, browser):
    cluster.up()
    origin = get_active_origin(cluster.wait_for_status(bool))
    browser.driver.get(origin)
    browser.driver.execute_script("sessionStorage.token = arguments[0]", read_token(cluster))
    markup = "<img src=x onerror=alert(1)><b>&amp;</b>"
    browser.find("#user").send_keys(markup)
    browser.find("#comment").send_keys(markup)
    browser.send_command("start")
    wait_until(lambda: read_balance(browser)[1] > 0)
    triggered, *parts = read_balance(browser)
    assert triggered == sum(parts)
    browser.wait_for_text("#operator-actions", f"start {markup} {markup}")
    assert browser.count("img, b") == 0
    browser.wait_for_element("#luminosity-blocks td")
    browser.find("#lookup-event").send_keys("0\n")
    browser.wait_for_text("#event-result", "Run 1, event 0: ")

    cluster.signal_node("readout:2", signal.SIGSTOP)
    browser.wait_for_text("#diagnosis", "readout:2 does not respond")
    browser.wait_for_element("#readout-map :nth-child(3).unreachable.cause")
    browser.wait_for_text("#alarms", "has had no outcome")
    browser.find("#readout-map :nth-child(3)").click()
    browser.send_command("mask")
    browser.wait_for_element("#readout-map :nth-child(3).masked")
    wait_until(lambda: read_balance(browser)[3] > 0)
    cluster.signal_node("readout:2", signal.SIGCONT)
    browser.send_command("stop")
    browser.wait_for_text("#run-state", "stopped")

    managers = tuple(cluster.wait_for_status(bool)["managers"])
    assert all(url.startswith(managers) for url in browser.driver.execute_script(
        "return performance.getEntriesByType('resource').map((entry) => entry.name)"))
    cluster.down()
    cluster.audit()


def test_console_follows_failover_and_marks_stale_data(cluster, browser):
    cluster.up(write_token(cluster))
    cluster.control("start")
    status = cluster.wait_for_events()
    browser.driver.get(get_active_origin(status))
    browser.wait_for_text("#diagnosis", "token")
    browser.find("#token").send_keys(TOKEN + "\n")
    browser.wait_for_text("#run-state", "running")

    cluster.signal_node(get_active_node(status), signal.SIGSTOP)
    browser.send_command("pause")
    browser.wait_for_text("#run-state", "paused")
    assert get_active_node(status) not in browser.find("#managers .active").text

    for index in range(3):
        cluster.signal_node(f"manager:{index}", signal.SIGSTOP)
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
