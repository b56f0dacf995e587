"""Reserves the loopback ports of a test's cluster, also while none of its launchers runs."""

import contextlib
import random
import socket

# The locks are those of src/deploy/ports.cpp, so launchers avoid these ports too.
PORTS_PER_LOCK = 64
PORT_COUNT = 128
# Below the default base port, which is never reserved, and below the kernel's ephemeral ports.
FIRST_PORTS = range(10240, 20864, PORT_COUNT)


class PortRange:
    """PORT_COUNT free ports from `first_port` on. No other test takes them until `close`."""

    def __init__(self):
        for self.first_port in random.SystemRandom().sample(FIRST_PORTS, len(FIRST_PORTS)):
            with contextlib.suppress(OSError), contextlib.ExitStack() as locks:
                ports = range(self.first_port, self.first_port + PORT_COUNT)
                for port in ports[::PORTS_PER_LOCK]:
                    lock = locks.enter_context(socket.socket(socket.AF_UNIX))
                    lock.bind(f"\0talvik-ports-{port}".ljust(108, "\0"))
                for port in ports:
                    socket.create_server(("127.0.0.1", port)).close()
                self._locks = locks.pop_all()
                return
        raise AssertionError(f"no {PORT_COUNT} ports are free in {FIRST_PORTS}")

    def close(self):
        self._locks.close()
