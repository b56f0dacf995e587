"""The outcome log on real etcd members, through crashes, lost disks and partitions."""

import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

import pytest

from etcd_cluster import (CLIENT_PORT, PEER_PORT, SUPERVISOR_PORT, EtcdCluster, LoopbackNetwork,
                          RoutedNetwork)
from harness import BINARY, TIMEOUT_SECONDS, wait_until

CLIENT_HOST = 3
NEWER_ETCD = os.environ.get("TALVIK_NEWER_ETCD")  # A program named etcd; .ci/run sets it.
SYSTEM_ETCD = shutil.which("etcd")


@pytest.fixture(autouse=True, params=["system", "newer"] if NEWER_ETCD else ["system"])
def select_etcd(request, monkeypatch):
    if request.param == "newer":
        monkeypatch.setenv("PATH", str(Path(NEWER_ETCD).parent), prepend=os.pathsep)


@pytest.fixture
def members(tmp_path):
    with EtcdCluster(tmp_path, LoopbackNetwork()) as cluster:
        yield cluster


@pytest.fixture
def routed_members(tmp_path):
    if not RoutedNetwork.is_supported():
        pytest.skip("user namespaces are unavailable")
    with EtcdCluster(tmp_path, RoutedNetwork(4)) as cluster:
        cluster.write_config(cluster.generate_credentials())
        cluster.start_all()
        yield cluster


def restart_members(cluster, disks):
    cluster.kill(*disks)
    for member, disk in disks.items():
        cluster.replace_disk(member, disk)
    cluster.start_all()


def use_wrapper_program(cluster, command, settings=""):
    program = cluster.directory / "etcd_wrapper"
    program.write_text(f"#!/bin/sh\nexec {command}\n")
    program.chmod(0o755)
    cluster.write_config(f'[etcd]\nprogram = "{program}"\n{settings}')


class SilentNameServerNetwork(LoopbackNetwork):
    """One host in a namespace, with its name in /etc/hosts and a name server that never answers."""

    SETUP = """
import os, socket, subprocess, sys
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
for name in ("hosts", "resolv.conf"):
    subprocess.run(["mount", "--bind", f"{sys.argv[1]}/{name}", f"/etc/{name}"], check=True)
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("127.0.0.1", 53))
server.set_inheritable(True)
os.execv(sys.argv[2], sys.argv[2:])"""

    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        (directory / "hosts").write_text("127.0.0.2 etcd-host\n")
        (directory / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30\n")

    def get_address(self, host):
        return "etcd-host"

    def get_command_prefix(self, host):
        return ["unshare", "-Urnm", sys.executable, "-c", self.SETUP, self.directory]


def test_start_on_a_name_from_the_hosts_file_without_a_name_server(tmp_path):
    if subprocess.run(["unshare", "-Urnm", "mount", "--bind", "/dev/null", "/etc/hosts"],
                      capture_output=True).returncode:
        pytest.skip("user and mount namespaces are unavailable")
    with EtcdCluster(tmp_path, SilentNameServerNetwork(tmp_path), member_count=1) as cluster:
        cluster.write_config(cluster.generate_credentials())
        cluster.start(0)
        # Shorter than the timeout of one query.
        wait_until(lambda: "is a voter with a quorum" in cluster.read_supervisor_log(0), timeout=25)


def test_continue_directory_of_the_system_etcd(cluster):
    """With the newer etcd, this is an upgrade between two runs."""
    cluster.run({"etcd.program": SYSTEM_ETCD})
    report = cluster.run()
    assert len(cluster.read_outcomes(2)) == report["triggered"] > 0
    cluster.audit()


def test_ignore_log_of_another_cluster(members):
    members.start_all()
    members.append_entries(5)
    own_config = members.config_path.read_text()
    members.config_path.write_text(own_config.replace("[cluster]", '[cluster]\nname = "other"'))
    result = members.run_client("read")
    assert "the log is unavailable" in result.stderr
    assert "cluster.name=talvik, not of cluster.name=other" in result.stdout + result.stderr
    result = subprocess.run([BINARY, "node", "etcd", "--config", members.config_path, "--id", "0"],
                            capture_output=True, text=True, timeout=60)
    assert result.returncode == 2 and "the disk of etcd:0 of cluster talvik" in result.stderr
    # The operator renames the cluster by renewing the labels and restarting its supervisors.
    for member in members.members:
        members.format_disk(member, "--renew")
    restart_members(members, dict.fromkeys(members.members, "intact"))
    assert len(members.check_log()) == 5


def test_competing_writers_build_one_chain(members):
    members.start_all()
    writers = [members.start_writer(100, interval_us=0) for _ in range(3)]
    assert [writer.process.wait(TIMEOUT_SECONDS) for writer in writers] == [0, 0, 0]
    assert len(members.check_log()) >= 300


def test_trimming_and_large_entries_survive_a_cold_start(members):
    members.start_all()
    members.append_entries(250, retained_count=20)
    members.append_entries(66, entry_bytes=1 << 20, retained_count=5)  # Fills one WAL file.
    expected = members.check_log()
    assert list(expected) == list(range(311, 317))
    restart_members(members, dict.fromkeys(members.members, "intact"))
    assert members.check_log() == expected


def test_bootstrap_waits_for_every_member(members):
    members.start(0, 1)
    members.wait_for_message(0, "needs the supervisor of etcd:2")
    assert members.is_unavailable()
    members.start_all()
    assert members.check_log() == {}


@pytest.mark.parametrize("disk", ["intact", "old", "empty"])
def test_restarted_leader_rejoins_as_a_learner(members, disk):
    members.start_all()
    writer = members.start_writer()
    leader = members.find_leader()
    members.save_disk(leader)
    writer.wait_for_progress()
    members.kill(leader)
    writer.wait_for_progress()
    members.replace_disk(leader, disk)
    members.start_all()
    assert "as a learner" in members.read_supervisor_log(leader)
    assert len(list(members.get_data_directory(leader).glob("member-*"))) == 1
    members.kill((leader + 1) % 3)  # The quorum now needs the promoted member.
    writer.wait_for_progress()
    members.check_log()


def test_commits_resume_while_the_leader_is_paused(members):
    members.start_all()
    writer = members.start_writer()
    writer.wait_for_progress()
    leader = members.find_leader()
    members.send_signal(leader, signal.SIGSTOP)
    writer.wait_for_progress()
    assert members.find_leader() != leader
    members.send_signal(leader, signal.SIGCONT)
    writer.wait_for_progress()
    members.check_log()


@pytest.mark.parametrize("direction", ["both", "inbound", "outbound", "client"])
def test_commits_resume_while_the_leader_is_cut_off(routed_members, direction):
    writer = routed_members.start_writer()
    writer.wait_for_progress()
    leader = routed_members.find_leader()
    if direction == "client":
        routed_members.network.drop_packets([CLIENT_HOST], [leader])
    else:
        routed_members.network.isolate_host(leader, direction)
    writer.wait_for_progress()
    routed_members.check_log()


def test_old_disk_and_lagging_member_form_no_quorum(routed_members):
    cluster = routed_members
    complete, lagging, rolled_back = 2, 0, 1
    cluster.append_entries(10)
    cluster.save_disk(rolled_back)
    cluster.network.isolate_host(lagging)
    cluster.append_entries(200)
    cluster.kill(complete, rolled_back)
    cluster.network.isolate_host(complete)  # Its kernel may still hold entries for `lagging`.
    cluster.replace_disk(rolled_back, "old")
    cluster.start(rolled_back)
    cluster.wait_for_message(rolled_back, "a cold start needs the supervisor")
    cluster.network.heal_partitions()
    assert cluster.is_unavailable()
    cluster.start_all()
    assert len(cluster.check_log()) == 210


@pytest.mark.parametrize("survivor_role", ["leader", "follower"])
def test_one_disk_suffices_for_the_last_acknowledged_write(members, survivor_role):
    members.start_all()
    members.kill(0)  # Both other members now hold every acknowledged write.
    writer = members.start_writer(interval_us=0)
    writer.wait_for_progress(300)
    leader = members.find_leader()
    survivor = leader if survivor_role == "leader" else 3 - leader
    restart_members(members, {survivor: "intact", 3 - survivor: "empty"})
    writer.wait_for_progress()
    members.check_log()


def test_survivor_stops_for_a_cold_start_and_wins(members):
    members.start_all()
    members.save_disk(0)
    restart_members(members, dict.fromkeys(members.members, "intact"))
    members.append_entries(50)
    members.wait_for_voters()
    members.kill(0, 1)
    members.replace_disk(0, "old")
    members.replace_disk(1, "empty")
    members.format_disk(0, "--renew")  # With both disks behind, the operator must give up each.
    members.start_all()
    assert "stops: only 1 of 3" in members.read_supervisor_log(2)
    assert len(members.check_log()) == 50


def test_log_of_a_member_that_received_a_snapshot_is_readable(members):
    use_wrapper_program(members, 'etcd "$@" --snapshot-count=50 --log-level=info')
    members.start_all()
    members.append_entries(200, retained_count=20)
    restart_members(members, {1: "empty"})
    assert "applied snapshot" in members.read_supervisor_log(1)
    members.kill(0)
    members.append_entries(10)
    expected = members.check_log()
    restart_members(members, {1: "intact", 2: "empty"})
    assert members.check_log() == expected


def test_interrupted_rejoin_keeps_the_old_directory(members):
    members.start_all()
    members.kill(0)
    members.append_entries(50)
    members.start_all()
    members.kill(1)
    members.start(1)
    members.wait_for_message(1, "as a learner")
    restart_members(members, {0: "empty", 1: "intact", 2: "empty"})
    assert len(members.check_log()) == 50


def test_damaged_log_is_never_replaced_by_an_empty_one(members):
    members.start_all()
    members.append_entries(10)
    members.kill(*members.members)
    for database in members.directory.glob("etcd-*/member-*/member/snap/db"):
        database.write_bytes(b"damaged")
    members.start(*members.members)
    members.wait_for_message(0, "no member has a readable log")
    assert members.is_unavailable()


def test_seed_from_another_member_after_a_flipped_bit(members):
    members.start_all()
    members.append_entries(10)
    expected = members.check_log()
    restart_members(members, dict.fromkeys(members.members, "intact"))
    assert members.check_log() == expected
    path = next(members.get_data_directory(0).glob("member-*/member/snap/db"))
    wait_until(lambda: b"x" * 100 in path.read_bytes())
    time.sleep(0.5)  # etcd commits its database every 100 ms.
    members.kill(*members.members)
    path.write_bytes(path.read_bytes().replace(b"x" * 100, b"x" * 99 + b"y"))
    members.start_all()
    assert members.check_log() == expected
    assert "wrong checksum" in members.read_supervisor_log(0)


def test_ignore_trimmed_entry_whose_tombstone_has_a_flipped_bit(members):
    use_wrapper_program(members, 'etcd "$@" --auto-compaction-retention=1h')
    members.start_all()
    members.kill(2)  # Both other members now hold every acknowledged write.
    members.append_entries(250, retained_count=20)
    expected = members.check_log()
    (path,) = members.get_data_directory(0).glob("member-*/member/snap/db")
    # A tombstone's revision ends with "t", and its value is a message with only the key.
    first, last = (b"t\x0a\x16entry/%016x" % sequence for sequence in (1, min(expected) - 1))
    wait_until(lambda: last in path.read_bytes())
    members.kill(0, 1)
    assert first in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(first, first[:-1] + b"0"))
    for member in (1, 2):
        members.replace_disk(member, "empty")
    members.start(*members.members)
    members.wait_for_message(0, "is stopped")
    assert "is damaged" not in members.read_supervisor_log(0)
    assert members.check_log() == expected


def flip_bit(cluster, member, key):
    """Damages the value of `key` in the database of a running member, also on its free pages."""
    (path,) = cluster.get_data_directory(member).glob("member-*/member/snap/db")
    pattern = rb"(?s)%s\x10.{1,2}\x18.{1,2}\x20.{1,2}\*..(.)" % key
    with path.open("r+b", buffering=0) as file:
        for match in wait_until(lambda: list(re.finditer(pattern, path.read_bytes()))):
            file.seek(match.start(1))
            file.write(bytes([match[1][0] ^ 1]))


def start_with_snapshot(cluster):
    """Returns the leader, which sends its database file to each member that joins."""
    use_wrapper_program(cluster, 'etcd "$@" --snapshot-count=50')
    cluster.start_all()
    cluster.append_entries(200)
    leader = cluster.find_leader()
    (path,) = cluster.get_data_directory(leader).glob("member-*/member/snap/db")
    wait_until(lambda: b"entry/%016x" % 200 in path.read_bytes())
    return leader


@pytest.mark.parametrize("key", [b"seed", b"cluster", b"entry/%016x" % 150])
def test_survive_flipped_bit_on_the_leader_and_a_rolling_restart(members, key):
    leader = start_with_snapshot(members)
    expected = members.check_log()
    flip_bit(members, leader, key)
    for member in set(members.members) - {leader}:
        restart_members(members, {member: "intact"})
    members.kill(*members.members)
    members.start(*members.members)
    assert members.check_log() == expected


@pytest.mark.parametrize("key", [b"head", b"entry/%016x" % 150])
def test_replace_damaged_database_of_a_running_member(members, key):
    leader = start_with_snapshot(members)
    expected = members.check_log()
    flip_bit(members, leader, key)
    members.wait_for_message(leader, "as a learner")
    members.wait_for_voters()
    restart_members(members, {**dict.fromkeys(members.members, "empty"), leader: "intact"})
    assert members.check_log() == expected


@pytest.mark.parametrize("group_size", [1, 3])
def test_prefer_returned_logs_to_a_later_empty_one(members, group_size):
    members.start_all()
    members.append_entries(10)
    expected = members.check_log()
    for member in members.members:
        members.save_disk(member)
    restart_members(members, dict.fromkeys(members.members, "empty"))
    for first in range(0, 3, group_size):
        group = range(first, first + group_size)
        members.kill(*group)
        for member in group:
            shutil.copytree(members.directory / f"old-etcd-{member}",
                            members.get_data_directory(member), dirs_exist_ok=True)
            members.format_disk(member, "--renew")
        members.start_all()
    restart_members(members, dict.fromkeys(members.members, "intact"))
    assert members.check_log() == expected


def test_supervisor_restarts_etcd_and_etcd_dies_with_the_supervisor(members):
    members.start_all()
    members.append_entries(10)
    os.kill(members.get_etcd_process_id(0), signal.SIGKILL)
    members.wait_for_message(0, "as a learner")
    members.wait_for_voters()
    assert len(members.check_log()) == 10
    for member, signal_number, status in ((0, signal.SIGKILL, -9), (1, signal.SIGTERM, 0)):
        executable = Path(f"/proc/{members.get_etcd_process_id(member)}/exe")
        supervisor = members.supervisors.pop(member)
        supervisor.send_signal(signal_number)
        assert supervisor.wait(TIMEOUT_SECONDS) == status
        wait_until(lambda: not executable.exists())


@pytest.mark.parametrize("member_count", [1, 5])
def test_other_member_counts_recover(tmp_path, member_count):
    with EtcdCluster(tmp_path, LoopbackNetwork(), member_count) as cluster:
        cluster.start_all()
        writer = cluster.start_writer()
        writer.wait_for_progress()
        restart_members(cluster, dict.fromkeys(cluster.members[:2], "intact"))
        writer.wait_for_progress()
        cluster.check_log()


def test_syncs_longer_than_an_election_make_progress(members):
    use_wrapper_program(
        members, "strace -D -f --seccomp-bpf -o /dev/null -e trace=fdatasync "
        '-e inject=fdatasync:delay_exit=150ms etcd "$@"', 'stall_timeout = "3s"')
    members.start_all()
    writer = members.start_writer()
    writer.wait_for_progress(5)
    assert min(entry.latency_s for entry in writer.read_acknowledgements()) >= 0.15
    members.check_log()


def read_election_timeouts_ms(cluster):
    """Returns the value of each member, or None while one has no etcd process."""
    try:
        commands = [Path(f"/proc/{cluster.get_etcd_process_id(member)}/cmdline").read_text()
                    for member in cluster.members]
        return [int(re.search(r"--election-timeout=(\d+)", command)[1]) for command in commands]
    except (OSError, TypeError, ValueError):
        return None


def test_keep_election_timeout_while_the_peer_ports_are_blocked(routed_members):
    cluster = routed_members
    cluster.network.drop_port(PEER_PORT)
    initial_logs = [cluster.read_supervisor_log(member) for member in cluster.members]
    wait_until(lambda: all("forms generation" in cluster.read_supervisor_log(member)[len(log):]
                           for member, log in enumerate(initial_logs)))
    for member, log in enumerate(initial_logs):
        levels = re.findall(r"timeout_level=(\d)", cluster.read_supervisor_log(member)[len(log):])
        assert all(f"timeout_level={level}" in log for level in levels)


def test_reset_election_timeout_without_a_cold_start_once_writes_are_fast(members):
    # While `fault` exists, the members reach each other, but refuse each other's messages.
    fault = members.directory / "fault"
    fault.touch()
    use_wrapper_program(members, f'etcd "$@" $(test -e {fault} && echo --initial-cluster-token=$$)',
                        'election_timeout = "500ms"')
    members.start(*members.members)
    members.wait_for_message(0, "timeout_level=1")
    fault.unlink()
    writer = members.start_writer()
    members.wait_for_voters()
    assert min(wait_until(lambda: read_election_timeouts_ms(members))) > 500
    generation_count = members.read_supervisor_log(0).count("forms generation")
    log, *_ = wait_until(lambda: [log for log in map(members.read_supervisor_log, members.members)
                                  if "fast enough" in log])
    quorum_time, reset_time = (datetime.fromisoformat(re.search(rf"(?m)^(\S+)Z .*{text}", log)[1])
                               for text in ("is a voter with a quorum", "fast enough"))
    assert (reset_time - quorum_time).total_seconds() > 9.5
    wait_until(lambda: read_election_timeouts_ms(members) == [500] * 3)
    members.wait_for_voters()
    writer.wait_for_progress()
    assert members.read_supervisor_log(0).count("forms generation") == generation_count
    members.check_log()


def test_complete_seeding_that_takes_longer_than_the_stall_timeout(members):
    settings = 'election_timeout = "1s"\nrequest_timeout = "10s"'
    members.write_config(f"[etcd]\n{settings}")
    members.start_all()
    members.append_entries(60, entry_bytes=1 << 20)
    expected = members.check_log()
    use_wrapper_program(
        members, "strace -D -f --seccomp-bpf -o /dev/null -e trace=fdatasync "
        '-e inject=fdatasync:delay_exit=200ms etcd "$@"',
        settings)
    members.kill(*members.members)
    members.start(*members.members)
    logs = wait_until(lambda: [log for log in map(members.read_supervisor_log, members.members)
                               if "stall_timeout" in log or "is a voter with a quorum" in log])
    assert not any("stall_timeout" in log for log in logs)
    assert members.check_log() == expected


def test_form_cluster_whose_starts_together_exceed_the_stall_timeout(members):
    use_wrapper_program(members, """sh -c 'sleep 3; exec etcd "$@"' - "$@" """,
                        'stall_timeout = "5s"')
    members.start_all()
    members.append_entries(5)
    assert len(members.check_log()) == 5


def inject_random_fault(cluster, generator, unreliable_member):
    member = generator.choice(cluster.members)
    action = generator.choice(["restart", "restart", "restart", "restart_all", "isolate", "heal"])
    if action == "isolate":
        cluster.network.heal_partitions()
        cluster.network.isolate_host(member, generator.choice(["both", "inbound", "outbound"]))
    elif action == "heal":
        cluster.network.heal_partitions()
    else:
        restarted = cluster.members if action == "restart_all" else [member]
        cluster.kill(*restarted)
        if unreliable_member in restarted:
            cluster.replace_disk(unreliable_member, generator.choice(["old", "empty"]))
        cluster.start(*restarted)


@pytest.mark.parametrize("seed", range(3))
def test_random_faults_lose_no_acknowledged_write(routed_members, seed):
    """The delays between faults are those of a rejoin or a cold start, so faults interrupt them."""
    cluster = routed_members
    generator = random.Random(seed)
    writers = [cluster.start_writer() for _ in range(2)]
    unreliable_member = seed % 3
    cluster.save_disk(unreliable_member)
    for _ in range(15):
        inject_random_fault(cluster, generator, unreliable_member)
        time.sleep(generator.uniform(0, 0.4))
    cluster.network.heal_partitions()
    for writer in writers:
        writer.wait_for_progress()
    cluster.check_log()


def run_supervisor(cluster):
    return subprocess.run(cluster.get_supervisor_command(0), capture_output=True, text=True,
                          timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize("port", [CLIENT_PORT, PEER_PORT, SUPERVISOR_PORT])
def test_occupied_port_is_refused(members, port):
    with socket.create_server((members.network.get_address(0), port)):
        result = run_supervisor(members)
    assert result.returncode == 2
    assert f"cannot listen on {members.network.get_address(0)}:{port}" in result.stderr


def test_missing_program_is_refused(members):
    members.write_config('[etcd]\nprogram = "absent-etcd"')
    result = run_supervisor(members)
    assert result.returncode == 2
    assert 'etcd.program="absent-etcd"' in result.stderr
