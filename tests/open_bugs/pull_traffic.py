"""The 1,500-filter farm of the readout overload tests, and counters of its pull traffic."""

import json
import re
import subprocess
from pathlib import Path

from harness import wait_until
from overload_support import FARM

# whole_topology.toml with 8 readouts. Each has the same filters and bytes per event as there.
# One such cluster has about 10,000 threads, so run these tests one at a time.
LARGE_FARM = {**FARM, "cluster.readouts": 8, "cluster.filters": 1500, "selection.slots": 4,
              "filter.memory": "8MiB", "fragments.mean_size": "100B", "network.mtu": 60000}
# Puts readout:0 alone behind the uplink of rack:1.
SEPARATE_RACK = {"cluster.racks": 2, "node": [
    *({"target": role, "rack": 0}
      for role in ("readout", "filter", "manager", "storage", "etcd", "trigger")),
    {"target": "readout:0", "rack": 1}]}
FRAGMENT_BITS = 8 * (100 + 32)
# The first four bytes of a datagram are its checksum, and the next two its little-endian type.
PACKET_MATCHES = {
    "request": "meta l4proto udp @th,96,16 0x0900", "response": "meta l4proto udp @th,96,16 0x0a00",
    "probe": "meta l4proto udp @th,96,16 0x5000", "echo": "meta l4proto udp @th,96,16 0x5100",
    "path_test": "meta l4proto udp @th,96,16 0x5300", "tcp": "meta l4proto tcp"}


def run_in_namespace(namespace_path, *command, **options):
    return subprocess.run(["nsenter", f"--net={namespace_path}", *map(str, command)], text=True,
                          capture_output=True, check=True, **options).stdout


class TrafficCounters:
    """Counts the packets from readout:0 that arrive at the filters, by their kind."""

    def __init__(self, cluster):
        self._namespace_path = f"/proc/{cluster.find_node('filter:0')}/ns/net"
        rules = "".join(f'ip saddr 127.2.0.1 ip daddr 127.4.0.0/16 {match} '
                        f'counter comment "{kind}"\n'
                        for kind, match in PACKET_MATCHES.items())
        run_in_namespace(self._namespace_path, "nft", "-f", "-", input=(
            f"table ip traffic {{\nchain input {{\n"
            f"type filter hook input priority 0\n{rules}}}\n}}\n"))

    def read_counts(self):
        """Returns (packet_count, byte_count) by kind."""
        text = run_in_namespace(self._namespace_path, "nft", "list", "table", "ip", "traffic")
        return {kind: (int(packet_count), int(byte_count)) for packet_count, byte_count, kind
                in re.findall(r'packets (\d+) bytes (\d+) comment "(\w+)"', text)}


def limit_queue_packets(launcher, packet_count):
    """Waits for the throttle of an uplink, and gives both ends a FIFO of `packet_count`."""
    namespace_paths = [path for path in Path(f"/proc/{launcher.pid}/fd").iterdir()
                       if path.exists() and str(path.readlink()).startswith("net:")]

    def find_throttled_devices():
        devices = [(path, qdisc["dev"]) for path in namespace_paths
                   for qdisc in json.loads(run_in_namespace(path, "tc", "-j", "qdisc", "show"))
                   if qdisc["kind"] == "tbf"]
        return devices if len(devices) == 2 else None

    for path, device in wait_until(find_throttled_devices):
        run_in_namespace(path, "tc", "qdisc", "replace", "dev", device, "parent", "1:1",
                         "handle", "2:", "pfifo", "limit", packet_count)
