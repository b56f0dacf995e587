"""Headless Chromium on the console."""

import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness import wait_until

ARGUMENTS = ["--headless", "--disable-gpu", "--disable-quic", "--disable-dev-shm-usage",
             "--no-first-run", "--no-proxy-server", "--disable-background-networking",
             "--disable-component-update", "--disable-sync", "--window-size=1440,1180",
             "--host-resolver-rules=MAP rebound.example 127.0.0.1, MAP * ~NOTFOUND,"
             " EXCLUDE 127.0.0.1"]


class Browser:
    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        options.ignore_local_proxy_environment_variables()
        for argument in ARGUMENTS + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(argument)
        self.driver = webdriver.Chrome(service=Service(shutil.which("chromedriver")),
                                       options=options)

    def find(self, selector):
        return self.driver.find_element("css selector", selector)

    def count(self, selector):
        return self.driver.execute_script(
            "return document.querySelectorAll(arguments[0]).length", selector)

    def wait_for_element(self, selector):
        wait_until(lambda: self.count(selector))

    def wait_for_text(self, selector, text):
        try:
            wait_until(lambda: text in self.find(selector).text)
        except AssertionError as error:
            raise AssertionError(f"{selector} shows {self.find(selector).text!r}") from error

    def click_button(self, selector):
        """Waits until the button is enabled and uncovered, and clicks it once.

        One script does both, because the console disables its buttons while its status is stale.
        """
        wait_until(lambda: self.driver.execute_script("""
            const button = document.querySelector(arguments[0] + ":enabled");
            if (!button) return false;
            button.scrollIntoView({block: "nearest"});
            const {x, y, width, height} = button.getBoundingClientRect();
            if (document.elementFromPoint(x + width / 2, y + height / 2) !== button) return false;
            button.focus();
            button.click();
            return true;""", selector))

    def open_dialog(self, name):
        self.click_button(f"button[data-command={name}]")
        self.wait_for_element("dialog[open]")

    def confirm_dialog(self, **fields):
        """Types `fields` into the inputs with those ids, and returns the command's result."""
        for name, text in fields.items():
            field = self.find("#" + name.replace("_", "-"))
            field.clear()
            field.send_keys(text)
        self.click_button("#command-confirm")
        wait_until(lambda: "sending" not in self.find("#command-result").text)
        return self.find("#command-result").text

    def send_command(self, name, user="shifter"):
        self.open_dialog(name)
        assert "committed" in self.confirm_dialog(user=user)

    def emulate_phone(self):
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": True})
