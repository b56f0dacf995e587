"""If the name of a lost etcd host does not resolve, two restarts of members end the quorum.

Steps: five etcd members on named hosts. The host of etcd:4 is lost, and its name no longer resolves
(control: it still does). Then etcd:0 and etcd:1 restart, 10 s apart.
Expected: each votes again within about 1 s, as docs/internals/outcome-log.md measures, and commits
continue. Got: etcd:0 stays a learner for 30 s and logs no cause. The second restart then ends the
quorum for good, because a cold start needs the supervisor of the lost host.
Cause: src/etcd/supervisor/etcd_supervisor.cpp gives a joining etcd every member's URL with its host
name, and etcd's ValidateClusterAndAssignIDs retries the lookup of a missing name for 30 s.
"""

import contextlib

from etcd_cluster import EtcdCluster, LoopbackNetwork
from harness import wait_until
from namespaces import run_tool

MEMBER_COUNT = 5
# The long timeouts keep a loaded machine from causing elections.
ETCD_TABLE = '\n[etcd]\nheartbeat_interval = "50ms"\nelection_timeout = "500ms"\n'


class NamedNetwork(LoopbackNetwork):
    def get_address(self, host):
        return f"etcd-host-{host}"

    def format_hosts_file(self, hosts):
        lines = [f"{LoopbackNetwork.get_address(self, host)} {self.get_address(host)}\n"
                 for host in hosts]
        return "127.0.0.1 localhost\n" + "".join(lines)


def is_voter(members, member):
    state = members.read_supervisor_log(member).rpartition("info: member ")[2]
    return state.startswith("is a voter with a quorum")


def test_rejoin_while_a_lost_host_has_no_address(mounts, cluster, has_fault):
    named_network = NamedNetwork()
    hosts_path, resolver_path = cluster.directory / "hosts", cluster.directory / "resolv.conf"
    hosts_path.write_text(named_network.format_hosts_file(range(MEMBER_COUNT)))
    resolver_path.write_text("nameserver 127.0.0.1\n")
    for path in (hosts_path, resolver_path):
        run_tool("mount", "--bind", path, f"/etc/{path.name}", check=True)
    with EtcdCluster(cluster.directory, named_network, MEMBER_COUNT) as members:
        members.write_config(members.generate_credentials() + ETCD_TABLE)
        members.start_all()
        members.append_entries(10)
        members.kill(4)
        if has_fault:
            hosts_path.write_text(named_network.format_hosts_file(range(MEMBER_COUNT - 1)))
        for member in (0, 1):
            members.kill(member)
            members.start(member)
            with contextlib.suppress(AssertionError):
                wait_until(lambda: is_voter(members, member), timeout=10)
        with contextlib.suppress(AssertionError):  # Beyond the end of etcd's lookups.
            wait_until(lambda: all(is_voter(members, member) for member in range(4)), timeout=30)
        voters = [member for member in range(4) if is_voter(members, member)]
        assert voters == [0, 1, 2, 3], members.read_supervisor_log(1)
        members.append_entries(10)
