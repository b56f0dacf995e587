"""Direct requests to a cluster's HTTP API."""

import json
import urllib.request

# The environment may name a proxy, which must not see loopback requests.
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
TOKEN = "0123456789abcdef0123456789abcdef"


def get_json(url):
    with OPENER.open(url, timeout=30) as response:
        return json.load(response)


def post_command(origin, **command):
    request = urllib.request.Request(f"{origin}/v1/commands", json.dumps(command).encode(),
                                     {"Content-Type": "application/json"})
    return get_json(request)


def get_active_origin(status):
    return status["managers"][status["active_manager"]]


def get_active_node(status):
    return f"manager:{status['active_manager']}"


def write_token(cluster):
    """Returns the settings that make `cluster` require TOKEN."""
    path = cluster.directory / "api_token"
    path.write_text(TOKEN + "\n")
    return {"security.api_token_file": path}
