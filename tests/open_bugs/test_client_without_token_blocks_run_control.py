"""A client without the token blocks the active manager's whole API for 10 s at a time, and can
repeat that. `ctl stop`, `status`, the console and the metrics then get no answer, and no standby
takes over.

Trigger: on a cluster with credentials, 32 connections repeat a keep-alive GET of a console file,
and do not read the answers. The control reads them.
Expected: `ctl stop --timeout 4s` commits. Got: "no active manager answered".
Cause: src/http/connection.cpp waits 10 s for a full socket on one of the 16 worker threads
(src/service/control/server.cpp), which the requests with and without the token share.
"""

import contextlib
import socket
import threading
import time
from urllib.parse import urlsplit

from control_api import get_active_origin
from request_support import create_credentials, create_tls_context
from run_support import query_cluster, start_run

CONNECTION_COUNT = 32
REQUEST = b"GET /history.js HTTP/1.1\r\nHost: localhost\r\nConnection: keep-alive\r\n\r\n"
REQUEST_INTERVAL_S = 0.01
MAX_FILL_TIME_S = 10


def repeat_requests(address, context, reads_answers, stop_event):
    while not stop_event.is_set():
        with contextlib.suppress(OSError), socket.socket() as plain_socket:
            # Small segments keep the server's send buffer small, as a real network's MTU does.
            plain_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            plain_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 << 10)
            plain_socket.settimeout(5)
            plain_socket.connect(address)
            with context.wrap_socket(plain_socket, server_hostname="talvik-api") as connection:
                connection.setblocking(False)
                while not stop_event.wait(REQUEST_INTERVAL_S):
                    connection.sendall(REQUEST)
                    with contextlib.suppress(OSError):
                        while reads_answers and connection.recv(1 << 16):
                            pass


def test_stop_run_while_client_without_token_does_not_read(cluster, has_fault):
    cluster.up({**create_credentials(cluster), "manager.failover_timeout": "1s"})
    url = urlsplit(get_active_origin(start_run(cluster)))
    stop_event = threading.Event()
    arguments = ((url.hostname, url.port), create_tls_context(cluster), not has_fault, stop_event)
    threads = [threading.Thread(target=repeat_requests, args=arguments)
               for _ in range(CONNECTION_COUNT)]
    for thread in threads:
        thread.start()
    try:
        deadline = time.monotonic() + MAX_FILL_TIME_S
        while time.monotonic() < deadline and query_cluster(
                cluster, "status", "--timeout", "1s", check=False).returncode == 0:
            time.sleep(0.1)
        result = cluster.control("stop", "--no-wait", "--timeout", "4s", check=False)
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()
    assert result.returncode == 0, result.stderr
