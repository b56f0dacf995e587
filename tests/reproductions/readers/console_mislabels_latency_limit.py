"""Every selection takes 400 ms, and `manager.latency_limit` is 5 s. The console must not say that
no event took over 250 ms. The control has the default limit."""

import re
import shutil
import time

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from node_cluster import IS_CONTROL, run_test, wait_until


def test_latency_text(cluster):
    cluster.start_nodes(
        f"""
        trigger.rate = 10
        selection.slots = 8
        selection.extra_time = "400ms"
        selection.extra_time_mode = "sleep"
        selection.extra_time_distribution = "fixed"
        manager.latency_limit = "{250 if IS_CONTROL else 5000}ms"
        """
    )
    cluster.send_command("start")
    time.sleep(4)
    status = cluster.stop_run()
    latencies_ms = cluster.open_run().load_outcomes()["latency_us"] / 1000
    options = webdriver.ChromeOptions()
    profile = f"--user-data-dir={cluster.directory / 'browser'}"
    for argument in (
        "--headless=new",
        "--no-sandbox",
        "--no-proxy-server",
        "--disable-background-networking",
        profile,
    ):
        options.add_argument(argument)
    service = Service(shutil.which("chromedriver"))
    with webdriver.Chrome(options=options, service=service) as browser:
        browser.get(status["managers"][status["active_manager"]])
        button = browser.find_element("id", "compute-latency")
        wait_until(button.is_displayed, 20, "the console offered the latency")
        browser.execute_script("arguments[0].click()", button)
        note = browser.find_element("id", "latency-note")
        wait_until(lambda: "median" in note.text, 20, "the console showed the latency")
        text = note.text
    match = re.search(r"(\d+) events over (\d+) ms", text.replace(",", ""))
    return match and int(match[1]) != (latencies_ms > int(match[2])).sum(), (
        f"{(latencies_ms > 250).sum()} events took over 250 ms; the console says {text!r}"
    )


run_test(test_latency_text)
