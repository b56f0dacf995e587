"""A command that `talvik ctl` reports as refused never takes effect."""

import contextlib
import re
import socket
import threading
import time
import urllib.parse

from control_api import get_active_node
from harness import TIMEOUT_SECONDS, wait_until
from run_support import NO_RESTARTS, ONE_MANAGER, start_run

BASE_PORT, PROXY_BASE_PORT = 21000, 22000


class DelayingProxy:
    """Forwards HTTP connections to `address`, but holds the first POST until `release_request`."""

    def __init__(self, listener, address):
        self._address = address
        self._held_requests = []
        threading.Thread(target=self._accept_clients, args=[listener], daemon=True).start()

    def _accept_clients(self, listener):
        with contextlib.suppress(OSError):
            while client := listener.accept()[0]:
                threading.Thread(target=self._forward_request, args=[client], daemon=True).start()

    def _forward_request(self, client):
        request = client.recv(1 << 16)
        while request.startswith(b"POST") and not request.rstrip().endswith(b"}"):
            request += client.recv(1 << 16)
        if request.startswith(b"POST") and not self._held_requests:
            self._held_requests.append((client, request))
            return
        with contextlib.suppress(OSError), client, \
                socket.create_connection(self._address) as server:
            server.sendall(request)
            while data := server.recv(1 << 16):
                client.sendall(data)

    def release_request(self):
        """Returns the status code of the late request."""
        client, request = self._held_requests[0]
        with client, socket.create_connection(self._address, TIMEOUT_SECONDS) as server:
            server.sendall(request)
            return int(server.recv(1 << 16).split()[1])


def test_apply_no_delayed_attempt_of_a_refused_command(network, cluster):
    cluster.up({**ONE_MANAGER, "cluster.base_port": BASE_PORT, "trigger.duration": None})
    origin = urllib.parse.urlsplit(start_run(cluster)["managers"][0])
    proxy_path = cluster.data_directory / "proxy.toml"
    proxy_path.write_text(re.sub(rf"\b{BASE_PORT}\b", str(PROXY_BASE_PORT),
                                 cluster.config_path.read_text()))
    with socket.create_server((origin.hostname,
                               origin.port + PROXY_BASE_PORT - BASE_PORT)) as listener:
        proxy = DelayingProxy(listener, (origin.hostname, origin.port))
        result = cluster.call("ctl", "resume", "--config", proxy_path, "--timeout", "1min",
                              check=False)
        listener.shutdown(socket.SHUT_RDWR)
    assert "refused" in result.stderr
    cluster.control("pause")
    assert proxy.release_request() != 200
    assert cluster.wait_for_status(bool)["state"] == "paused"


def test_take_no_refusal_from_a_standby_with_an_old_cluster_file(cluster):
    cluster.up({**NO_RESTARTS, "cluster.managers": 2, "cluster.etcd_members": 1,
                "cluster.filters": 3, "manager.failover_timeout": "3s"})
    active_node = get_active_node(cluster.wait_for_status(lambda status: status["ready"]))
    standby = "manager:1" if active_node == "manager:0" else "manager:0"
    old_path = cluster.data_directory / "old.toml"
    text, count = re.subn(r"\bfilters = 3", "filters = 2", cluster.config_path.read_text())
    assert count == 1
    old_path.write_text(text)
    cluster.kill_nodes(standby)
    cluster.start_node(standby, old_path)
    wait_until(lambda: "started" in next(cluster.directory.glob("manager-?.log")).read_text())
    with cluster.pause_nodes("etcd:0"):  # The client then asks the standby too.
        command = cluster.spawn("ctl", "drain", "filter:2", "--config", cluster.config_path,
                                "--timeout", "1min")
        time.sleep(0.6)
    command.wait(TIMEOUT_SECONDS)
    excluded_nodes = wait_until(cluster.get_status)["excluded_nodes"]
    assert ("was refused" not in cluster.output_path.read_text()
            or "filter:2" not in excluded_nodes.values())
