"""Direct requests to a cluster's HTTP API."""

import json
import ssl
import urllib.error
import urllib.request

from harness import wait_until

# The environment may name a proxy, which must not see loopback requests.
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
TOKEN = "0123456789abcdef0123456789abcdef"


def get_json(url):
    with OPENER.open(url, timeout=30) as response:
        return json.load(response)


def request_from_active_manager(cluster, path, command=None):
    """Returns the response body, after repeating the request through any failover."""
    token = read_token(cluster)
    opener = OPENER
    if (authority := cluster.directory / "ca.crt").exists():
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=authority)))

    def send_request():
        request = urllib.request.Request(
            get_active_origin(cluster.wait_for_status(bool)) + path,
            command and json.dumps(command).encode(),
            {"Content-Type": "application/json", "Authorization": f"Bearer {token}"})
        try:
            with opener.open(request, timeout=30) as response:
                body = response.read().decode()
                # A manager that is unconfirmed or no longer active answers `/metrics` too.
                return None if "\ntalvik_manager_active 0" in body else body
        except urllib.error.HTTPError as error:
            assert error.code in (307, 502, 503), error.read()
    return wait_until(send_request)


def get_active_origin(status):
    return status["managers"][status["active_manager"]]


def get_active_node(status):
    return f"manager:{status['active_manager']}"


def read_token(cluster):
    path = cluster.data_directory / "api_token"
    return path.read_text().strip() if path.exists() else TOKEN


def write_token(cluster):
    """Returns the settings that make `cluster` require TOKEN."""
    path = cluster.directory / "api_token"
    path.write_text(TOKEN + "\n")
    return {"security.api_token_file": path}
