"""Runs etcd supervisors and outcome log clients without the rest of a Talvik cluster."""

import os
import random
import shutil
import signal
import socket
import subprocess
from collections import namedtuple
from pathlib import Path

from harness import BINARY, TIMEOUT_SECONDS, wait_until

CLIENT = BINARY.with_name("outcome_log_client")
# Below the range from which the launchers of concurrent tests draw their ports.
CLIENT_PORT, PEER_PORT, SUPERVISOR_PORT = 8300, 8301, 8302
UNLIMITED = 10**12

Acknowledgement = namedtuple("Acknowledgement", "sequence chain_hash time_s latency_s")


class LoopbackNetwork:
    """Gives each host a loopback address of its own, so that concurrent tests share no port."""

    def __init__(self):
        generator = random.SystemRandom()
        self.lock = socket.socket(socket.AF_UNIX)
        wait_until(lambda: self._reserve_prefix(
            f"127.{generator.randint(1, 254)}.{generator.randint(1, 254)}"))

    def get_address(self, host):
        return f"{self.prefix}.{host + 1}"

    def get_command_prefix(self, host):
        return []

    def close(self):
        self.lock.close()

    def _reserve_prefix(self, prefix):
        try:
            self.lock.bind(f"\0talvik-test-subnet-{prefix}")
        except OSError:
            return False
        self.prefix = prefix
        return True


class RoutedNetwork:
    """Puts each host into a network namespace, behind a router that can drop packets."""

    def __init__(self, host_count):
        self.holders = []
        self.router = self._create_namespace(["unshare", "-Urn"])
        self._configure(self.router, "echo 1 > /proc/sys/net/ipv4/ip_forward")
        self.hosts = [self._create_namespace([*self._get_prefix(self.router), "unshare", "-n"])
                      for _ in range(host_count)]
        for host, holder in enumerate(self.hosts):
            self._configure(self.router, f"""
                ip link add port{host} up type veth peer name eth0 netns {holder.pid}
                ip address add 10.0.{host}.1/24 dev port{host}""")
            self._configure(holder, f"""
                ip link set lo up; ip link set eth0 up
                ip address add {self.get_address(host)}/24 dev eth0
                ip route add default via 10.0.{host}.1""")

    @staticmethod
    def is_supported():
        return subprocess.run(["unshare", "-Urn", "true"], capture_output=True).returncode == 0

    def get_address(self, host):
        return f"10.0.{host}.2"

    def get_command_prefix(self, host):
        return self._get_prefix(self.hosts[host])

    def drop_packets(self, sources, destinations):
        self._configure(self.router, "\n".join(
            f"ip rule add from {self.get_address(source)} to {self.get_address(destination)} "
            "blackhole protocol 99" for source in sources for destination in destinations))

    def drop_port(self, port):
        self._configure(self.router, f"ip rule add ipproto tcp dport {port} blackhole protocol 99\n"
                        f"ip rule add ipproto tcp sport {port} blackhole protocol 99")

    def isolate_host(self, host, direction="both"):
        others = [other for other in range(len(self.hosts)) if other != host]
        if direction != "inbound":
            self.drop_packets([host], others)
        if direction != "outbound":
            self.drop_packets(others, [host])

    def heal_partitions(self):
        self._configure(self.router, "ip rule flush protocol 99")

    def close(self):
        for holder in self.holders:
            holder.communicate()

    def _create_namespace(self, command):
        holder = subprocess.Popen([*command, "sh", "-c", "echo; exec cat"],
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.holders.append(holder)
        assert holder.stdout.readline(), "cannot create a network namespace"
        return holder

    @staticmethod
    def _get_prefix(holder):
        return ["nsenter", f"--target={holder.pid}", "--user", "--net", "--preserve-credentials"]

    def _configure(self, holder, script):
        subprocess.run([*self._get_prefix(holder), "sh", "-ec", script], check=True)


class Writer:
    """A client that appends entries and records each acknowledgement."""

    def __init__(self, command, output_path):
        self.output_path = output_path
        with output_path.open("w") as output:
            self.process = subprocess.Popen(command, stdout=output)

    def read_acknowledgements(self):
        rows = (line.split() for line in self.output_path.read_text().split("\n")[:-1])
        return [Acknowledgement(int(row[0]), int(row[1]), float(row[2]), float(row[3]))
                for row in rows]

    def count_acknowledgements(self):
        return self.output_path.read_bytes().count(b"\n")

    def wait_for_progress(self, count=20):
        target = self.count_acknowledgements() + count
        wait_until(lambda: self.process.poll() or self.count_acknowledgements() >= target)
        assert self.process.poll() is None

    def stop(self):
        self.process.terminate()
        assert self.process.wait() in (0, -signal.SIGTERM)


class EtcdCluster:
    """Member i runs on host i, and clients run on host `member_count`."""

    def __init__(self, directory, network, member_count=3, settings=""):
        self.directory = directory
        self.network = network
        self.members = range(member_count)
        self.supervisors = {}
        self.writers = []
        self.config_path = directory / "cluster.toml"
        self.write_config(settings)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for writer in self.writers:
            writer.process.kill()
            writer.process.wait()
        self.kill(*self.supervisors)
        self.network.close()
        for path in self.directory.glob("*etcd-[0-9]"):
            shutil.rmtree(path, ignore_errors=True)

    def write_config(self, settings):
        hosts = "".join(
            f'[[host]]\naddress = "{self.network.get_address(member)}"\n'
            f'nodes = ["etcd:{member}"]\n' for member in self.members)
        self.config_path.write_text(
            f'{settings}\n[cluster]\netcd_members = {len(self.members)}\ndata_directory = "."\n'
            f'base_port = {CLIENT_PORT}\n{hosts}'
            '[[host]]\nnodes = ["trigger", "readout", "manager", "filter", "storage"]\n'
            '[[node]]\ntarget = "storage:1"\nfailure_domain = "other"\n')

    def generate_credentials(self, name="credentials"):
        """Returns the [security] table."""
        addresses = map(self.network.get_address, self.members)
        return subprocess.check_output([BINARY, "credentials", self.directory / name, *addresses],
                                       text=True)

    def get_supervisor_command(self, member):
        return [*self.network.get_command_prefix(member), BINARY, "node", "etcd",
                "--config", self.config_path, "--id", str(member)]

    def format_disk(self, member, *options):
        subprocess.run([*self.network.get_command_prefix(member), BINARY, "format",
                        f"etcd:{member}", "--config", self.config_path, *options], check=True,
                       stdout=subprocess.DEVNULL)

    def start(self, *members):
        """An absent directory is a new disk, and an empty one is a missing mount."""
        for member in members:
            if not self.get_data_directory(member).exists():
                self.format_disk(member)
            with (self.directory / f"etcd-{member}.log").open("w") as log:
                self.supervisors[member] = subprocess.Popen(
                    self.get_supervisor_command(member), stdout=log, stderr=log, process_group=0)

    def start_all(self):
        self.start(*(member for member in self.members if member not in self.supervisors))
        self.wait_for_voters()

    def send_signal(self, member, signal_number):
        os.killpg(self.supervisors[member].pid, signal_number)

    def kill(self, *members):
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for member in members:
                self.send_signal(member, signal_number)
        for member in members:
            self.supervisors.pop(member).wait()
            # Returns once etcd, which shares the lock, has exited too.
            if (lock := self.get_data_directory(member) / "lock").exists():
                subprocess.run(["flock", lock, "true"], capture_output=True)

    def get_data_directory(self, member):
        return self.directory / f"etcd-{member}"

    def get_etcd_process_id(self, member):
        process_id = self.supervisors[member].pid
        return int(Path(f"/proc/{process_id}/task/{process_id}/children").read_text())

    def save_disk(self, member):
        """Copies the directory of a running member, as a snapshot of its file system would."""
        copy = self.directory / f"old-etcd-{member}"
        shutil.rmtree(copy, ignore_errors=True)
        self.send_signal(member, signal.SIGSTOP)
        subprocess.run(["cp", "-a", self.get_data_directory(member), copy], check=True)
        self.send_signal(member, signal.SIGCONT)

    def replace_disk(self, member, disk):
        """`disk` is "intact", "empty", or "old" for the copy of save_disk."""
        label = self.get_data_directory(member) / "identity"
        discarded_label = label.exists() and label.read_text()
        if disk != "intact":
            shutil.rmtree(self.get_data_directory(member), ignore_errors=True)
        if disk == "old":
            subprocess.run(["cp", "-a", self.directory / f"old-etcd-{member}",
                            self.get_data_directory(member)], check=True)
            if label.read_text() != discarded_label:
                self.format_disk(member, "--renew")

    def read_supervisor_log(self, member):
        return (self.directory / f"etcd-{member}.log").read_text()

    def wait_for_message(self, member, text):
        wait_until(lambda: text in self.read_supervisor_log(member))

    def wait_for_voters(self):
        def has_quorum(member):
            state = self.read_supervisor_log(member).rpartition("info: member ")[2]
            return state.startswith("is a voter with a quorum")
        wait_until(lambda: all(map(has_quorum, self.supervisors)))

    def get_client_command(self, *arguments):
        return [*self.network.get_command_prefix(len(self.members)), CLIENT, self.config_path,
                *map(str, arguments)]

    def run_client(self, *arguments):
        return subprocess.run(self.get_client_command(*arguments), capture_output=True, text=True,
                              timeout=TIMEOUT_SECONDS)

    def find_leader(self):
        return int(wait_until(lambda: self.run_client("leader").stdout))

    def start_writer(self, count=UNLIMITED, entry_bytes=200, interval_us=5000,
                     retained_count=UNLIMITED):
        command = self.get_client_command("append", count, entry_bytes, interval_us, retained_count)
        self.writers.append(Writer(command, self.directory / f"writer-{len(self.writers)}.txt"))
        return self.writers[-1]

    def append_entries(self, count, **options):
        writer = self.start_writer(count, interval_us=0, **options)
        assert writer.process.wait(TIMEOUT_SECONDS) == 0

    def is_unavailable(self):
        return "the log is unavailable" in self.run_client("read").stderr

    def check_log(self):
        """Stops the writers, and checks that each acknowledged entry is in the log or trimmed.
        Returns the chain hash of each entry, by sequence number."""
        def read_entries():
            result = self.run_client("read")
            return None if "the log is unavailable" in result.stderr else result
        for writer in self.writers:
            writer.stop()
        result = wait_until(read_entries)
        assert result.returncode == 0, result.stderr
        entries = dict(map(int, line.split()) for line in result.stdout.splitlines())
        first_sequence = min(entries, default=1)
        for writer in self.writers:
            for sequence, chain_hash, *_ in writer.read_acknowledgements():
                assert sequence < first_sequence or entries.get(sequence) == chain_hash, sequence
        return entries
