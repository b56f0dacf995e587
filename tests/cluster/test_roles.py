"""API tokens by role, and the credentials of each role of host."""

import http.client
import json
import shutil
import ssl
from urllib.parse import urlsplit

from control_api import get_active_origin
from harness import create_host_network

SECURITY = {"security.secret_file": "credentials/secret", "security.tls_directory": "credentials",
            "security.api_token_file": "credentials/api_token"}
COMMON_FILES = {"ca.crt", "api_token"}
SERVER_FILES = {"secret", "api.crt", "api.key"}
HOST_FILES = {"manager": SERVER_FILES | {"client.crt", "client.key"},
              "etcd": {"etcd.crt", "etcd.key"}, "trigger": SERVER_FILES, "storage": SERVER_FILES,
              "readout": {"secret"}, "filter": {"secret"}}
# With each command, the roles other than admin that may give it.
COMMANDS = [({"command": "pause"}, {"shift"}),
            ({"command": "unmask", "target": "0", "force": True}, {"shift"}),
            ({"command": "cancel_restart"}, {"shift"}),
            ({"command": "prune", "run": 9}, {"transfer"}),
            ({"command": "record_transfer", "run": 9}, {"transfer"}),
            ({"command": "prune", "run": 9, "force": True}, set()),
            ({"command": "configure", "menu": "["}, set()),
            ({"command": "finalize"}, set())]


def send_request(origin, path, token, command=None, authority=None):
    url = urlsplit(origin)
    if authority:
        context = ssl.create_default_context(cafile=authority)
        context.check_hostname = False
        connection = http.client.HTTPSConnection(url.hostname, url.port, context=context)
    else:
        connection = http.client.HTTPConnection(url.hostname, url.port)
    connection.request("POST" if command else "GET", path, command and json.dumps(command),
                       {"Content-Type": "application/json", "Authorization": f"Bearer {token}"})
    code = connection.getresponse().status
    connection.close()
    return code


def get_token(cluster, directory, role):
    return cluster.call("credentials", "token", directory, "--role", role).stdout.strip()


def test_allow_each_role_only_its_commands(cluster):
    cluster.up({"cluster.managers": 1, "cluster.etcd_members": 1})
    origin = get_active_origin(cluster.wait_for_status(bool))
    tokens = {role: get_token(cluster, cluster.data_directory, role)
              for role in ("read", "shift", "transfer", "admin")}
    for command, roles in COMMANDS:
        codes = {role: send_request(origin, "/v1/commands", token, command)
                 for role, token in tokens.items()}
        assert 401 not in codes.values()
        assert {role for role, code in codes.items() if code != 403} == {*roles, "admin"}, command
    # A token under another role's name is invalid.
    for role in ("read", "transfer"):
        renamed = tokens[role].replace(role, "shift")
        assert send_request(origin, "/v1/commands", renamed, {"command": "start"}) == 401


def test_take_and_transfer_a_run_with_only_the_bundle_of_each_role(cluster):
    network = create_host_network()
    addresses = {role: f"{network}.{index}" for index, role in enumerate(HOST_FILES, 1)}
    credentials = cluster.directory / "credentials"
    cluster.call("credentials", credentials, addresses["manager"], addresses["etcd"])
    scenario = cluster.write_scenario({**SECURITY, "trigger.duration": None, "host": [
        {"address": address, "nodes": [role], "data_directory": cluster.directory / role / "data"}
        for role, address in addresses.items()],
        "node": [{"target": "storage:1", "failure_domain": "second"}]})
    files = {}
    for role in (*HOST_FILES, "read", "shift", "transfer"):
        bundle = cluster.directory / role / "credentials"
        cluster.call("credentials", "bundle", credentials, bundle, "--role", role)
        names = {path.name for path in bundle.iterdir()}
        assert names == COMMON_FILES | HOST_FILES.get(role, set())
        assert all((path.stat().st_mode & 0o077 == 0) == (path.suffix != ".crt")
                   for path in bundle.iterdir())
        files[role] = shutil.copy(scenario, bundle.parent)
    for role, address in addresses.items():
        cluster.call("up", files[role], "--host", address)

    cluster.config_path = files["read"]
    status = cluster.wait_for_status(lambda status: status["ready"] and status["settled"])
    for role in ("read", "filter", "storage"):
        result = cluster.call("ctl", "start", "--config", files[role], check=False)
        assert "start needs the shift token" in result.stderr
    cluster.config_path = files["shift"]
    cluster.control("start")
    cluster.wait_for_events()
    cluster.control("restart", "filter:0", "etcd:0", "--timeout", "180s")
    cluster.control("stop", "--timeout", "180s")
    cluster.wait_for_status(lambda status: status["settled"])

    # A storage node has no admin token, and still tells the cluster's tokens from others.
    for role in ("read", "shift", "admin"):
        token = get_token(cluster, credentials, role)
        for text, expected in ((token, 200), (token[:20] + "x" + token[21:], 401)):
            assert send_request(status["storage_urls"][0], "/v1/disk", text,
                                authority=credentials / "ca.crt") == expected

    destination = cluster.directory / "tier0"
    cluster.call("format", "--destination", destination)
    transfer = ["transfer", destination, "--prune", "--redundant", "--config"]
    assert "needs the transfer token" in cluster.call(*transfer, files["shift"], check=False).stderr
    cluster.call(*transfer, files["transfer"])
    assert "pruned" in cluster.call("runs", "--config", files["read"]).stdout
    for role in reversed(HOST_FILES):
        cluster.call("down", files[role], "--host", addresses[role])


def test_refuse_nodes_and_bundles_without_their_credentials(cluster):
    credentials, bundle = cluster.directory / "complete", cluster.directory / "credentials"
    cluster.call("credentials", credentials)
    for roles, message in (("filters", "is not one of"), ("shift,storage", "make two bundles")):
        result = cluster.call("credentials", "bundle", credentials, bundle, "--role", roles,
                              check=False)
        assert message in result.stderr and not bundle.exists()
    cluster.call("credentials", "bundle", credentials, bundle, "--role", "shift")
    assert "a shift token cannot give a transfer token" in cluster.call(
        "credentials", "token", bundle, "--role", "transfer", check=False).stderr

    scenario = cluster.write_scenario({**SECURITY, "cluster.data_directory": cluster.data_directory,
                                       "host": [{"address": f"{create_host_network()}.1",
                                                 "nodes": list(HOST_FILES)}]})
    node = ["--config", scenario, "--id", 0]
    for arguments in (["node", "filter", *node], ["check", scenario]):
        result = cluster.call(*arguments, check=False)
        assert result.returncode == 2 and "credentials/" in result.stderr
    for name in HOST_FILES["manager"]:
        shutil.copy(credentials / name, bundle)
    assert "a manager needs the admin token" in cluster.call(
        "node", "manager", *node, check=False).stderr


def test_refuse_each_node_without_the_secret_file(cluster):
    credentials = cluster.directory / "credentials"
    cluster.call("credentials", credentials)
    (credentials / "secret").unlink()
    scenario = cluster.write_scenario({**SECURITY, "cluster.data_directory": cluster.data_directory,
                                       "host": [{"address": f"{create_host_network()}.1",
                                                 "nodes": list(HOST_FILES)}]})
    for role in (role for role, files in HOST_FILES.items() if "secret" in files):
        result = cluster.call("node", role, "--config", scenario, "--id", 0, check=False)
        assert result.returncode == 2, role
        assert f"security.secret_file {credentials / 'secret'} does not exist" in result.stderr
