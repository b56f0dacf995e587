#!/usr/bin/env python3
"""Measures how a whole farm connects, on emulated machines that carry few packets a second.

Each machine is a network namespace behind a router, and runs build/bin/connect_farm. The script
needs root, and must run in a network namespace of its own. See journal/connecting.md.

Example:
    unshare --net bench/emulation/measure_connecting.py --readouts 15 --readout-machines 1
"""

import argparse
import collections
import json
import os
import secrets
import socket
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BYTES_PER_SECOND = 250_000_000
QUEUE_PACKETS = 1000
CONTROL_MACHINES = 4
STORAGE_NODES = 2


class Machine:
    """A network namespace that sends and receives `packet_rate` / 2 small packets a second."""

    def __init__(self, index: int, packet_rate: int, stack: ExitStack) -> None:
        self.address = f"10.9.{index}.2"
        self.connection_count = 0
        self.stack = stack
        self.holder = self.start_process(["unshare", "--net", "sh", "-c", "echo; exec sleep 1d"])
        assert self.holder.stdout and self.holder.stdout.readline()
        self.prefix = ["nsenter", "--net", f"--target={self.holder.pid}"]
        overhead = 2 * BYTES_PER_SECOND // packet_rate
        shaper = (f"root stab overhead {overhead} tbf rate {BYTES_PER_SECOND}bps burst 1mb"
                  f" limit {QUEUE_PACKETS * overhead}")
        subprocess.run(f"ip link add m{index} type veth peer name eth0 netns {self.holder.pid}"
                       .split(), check=True)
        ends: list[tuple[list[str], str, int]] = [([], f"m{index}", 1), (self.prefix, "eth0", 2)]
        for prefix, device, suffix in ends:
            subprocess.run([*prefix, "sh", "-ec", f"""
                ip address add 10.9.{index}.{suffix}/24 dev {device}
                ip link set {device} mtu 60000 up
                tc qdisc add dev {device} {shaper}"""], check=True)
        subprocess.run([*self.prefix, "sh", "-ec",
                        f"ip link set lo up; ip route add default via 10.9.{index}.1"], check=True)

    def start_process(self, command: list[str]) -> subprocess.Popen[bytes]:
        process = self.stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        self.stack.callback(process.kill)
        return process

    def start_nodes(self, command: list[str]) -> None:
        self.connection_count = 0
        self.nodes = self.start_process([*self.prefix, *command, self.address])
        assert self.nodes.stdout
        os.set_blocking(self.nodes.stdout.fileno(), False)

    def count_connections(self) -> int:
        assert self.nodes.stdout
        if output := self.nodes.stdout.read():
            self.connection_count = int(output.split()[-1])
        return self.connection_count

    def read_counters(self) -> collections.Counter[str]:
        directory = Path(f"/proc/{self.holder.pid}/net")
        lines = [line.split() for name in ("snmp", "netstat")
                 for line in (directory / name).read_text().splitlines() if line.startswith("Tcp")]
        values = {name: int(value) for names, row in zip(lines[::2], lines[1::2])
                  for name, value in zip(names[1:], row[1:])}
        device = (directory / "dev").read_text().split("eth0:")[1].split()
        return collections.Counter(packets=int(device[1]) + int(device[9]),
                                   dials=values["ActiveOpens"],
                                   retransmissions=values["RetransSegs"])


def sum_counters(machines: list[Machine]) -> collections.Counter[str]:
    return sum((machine.read_counters() for machine in machines), collections.Counter())


def format_hosts(machines: list[Machine], role: str, node_count: int) -> str:
    bounds = [node_count * index // len(machines) for index in range(len(machines) + 1)]
    return "".join(f'[[host]]\naddress = "{machine.address}"\n'
                   f'nodes = ["{role}:{first}-{end - 1}"]\n'
                   for machine, first, end in zip(machines, bounds, bounds[1:]))


class Farm:
    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        self.options = options
        filter_end = CONTROL_MACHINES + options.filter_machines
        self.machines = [Machine(index, options.packet_rate, stack)
                         for index in range(filter_end + options.readout_machines)]
        self.filters = self.machines[CONTROL_MACHINES:filter_end]
        self.readouts = self.machines[filter_end:]
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        for name in ("secret", "api_token"):
            (directory / name).touch(0o600)
            (directory / name).write_text(secrets.token_hex())
        (directory / "cluster.toml").write_text(f"""
            security = {{secret_file = "secret", api_token_file = "api_token", tls_directory = "."}}
            [cluster]
            readouts = {options.readouts}
            filters = {options.filters}
            storage_nodes = {STORAGE_NODES}
            managers = 1
            etcd_members = 1
            [[host]]
            address = "{self.machines[0].address}"
            nodes = ["manager:0", "etcd:0"]
            """ + format_hosts(self.machines[1:2], "trigger", 1)
            + format_hosts(self.machines[2:CONTROL_MACHINES], "storage", STORAGE_NODES)
            + format_hosts(self.filters, "filter", options.filters)
            + format_hosts(self.readouts, "readout", options.readouts))
        self.command = [str(options.program), str(directory / "cluster.toml")]

    def measure_start(self, name: str, machines: list[Machine]) -> None:
        """Starts the nodes of `machines`, and waits until every readout has all its connections."""
        expected_count = self.options.readouts * (self.options.filters + 2)
        initial_count = sum(machine.count_connections() for machine in self.readouts
                            if machine not in machines)
        readout_counters, all_counters = sum_counters(self.readouts), sum_counters(self.machines)
        start_time = time.monotonic()
        for machine in machines:
            machine.start_nodes(self.command)
        count = 0
        while count < expected_count and time.monotonic() < start_time + self.options.timeout:
            time.sleep(0.02)
            count = sum(machine.count_connections() for machine in self.readouts)
        seconds = time.monotonic() - start_time
        counters = sum_counters(self.machines) - all_counters
        counters["packets"] = (sum_counters(self.readouts) - readout_counters)["packets"]
        print(json.dumps({"case": name, "seconds": round(seconds, 2),
                          "connections": count - initial_count, "missing": expected_count - count,
                          **counters}), flush=True)

    def measure_packet_rates(self, name: str, seconds: float) -> None:
        machines = {"manager": self.machines[0], "storage": self.machines[2],
                    "filter": self.filters[0], "readout": self.readouts[0]}
        before = {role: machine.read_counters() for role, machine in machines.items()}
        time.sleep(seconds)
        print(json.dumps({"case": name, "packets_per_second": {
            role: round((machine.read_counters() - before[role])["packets"] / seconds)
            for role, machine in machines.items()}}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=ROOT / "build/bin/connect_farm")
    for name, default in {"readouts": 400, "readout-machines": 26, "filters": 1500,
                          "filter-machines": 50, "packet-rate": 35_000, "timeout": 60,
                          "idle-seconds": 16}.items():
        parser.add_argument(f"--{name}", type=int, default=default, help="default: %(default)s")
    options = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        parser.error("this network namespace has devices; start the script with `unshare --net`")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    with ExitStack() as stack:
        farm = Farm(options, stack)
        farm.measure_start("start", farm.machines)
        farm.measure_packet_rates("idle", options.idle_seconds)
        farm.readouts[0].nodes.kill()
        farm.measure_packet_rates("one machine's readouts are down", 3)
        farm.measure_start("restart", farm.readouts[:1])


if __name__ == "__main__":
    main()
