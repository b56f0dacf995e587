"""A cluster of hosts on loopback addresses, each with its own launcher and data directory."""

import contextlib

from harness import wait_until

# The long timeouts keep a loaded machine from causing elections and failovers.
STABLE_SETTINGS = {"trigger.duration": None, "storage.segment_max_age": "1s",
                   "etcd.heartbeat_interval": "30ms", "etcd.election_timeout": "300ms",
                   "manager.failover_timeout": "500ms"}


class HostGroup:
    """`host_nodes` has the `nodes` of each [[host]] table. Methods take the index of a table."""

    def __init__(self, cluster, host_nodes, settings=None, formats_disks=False):
        self.cluster = cluster
        self.tables = [{"address": f"127.0.1.{index + 1}", "nodes": nodes,
                        "data_directory": cluster.directory / f"host-{index}"}
                       for index, nodes in enumerate(host_nodes)]
        token_path = cluster.directory / "api_token"
        token_path.write_text("0123456789abcdef0123456789abcdef\n")
        self.settings = {**STABLE_SETTINGS, "security.api_token_file": token_path,
                         **(settings or {})}
        cluster.formats_disks = formats_disks
        cluster.config_path = self.write_cluster_file()

    def write_cluster_file(self):
        return self.cluster.write_scenario({**self.settings, "host": self.tables})

    def get_directory(self, index):
        return self.tables[index]["data_directory"]

    def call_host(self, subcommand, index, *arguments, check=True):
        return self.cluster.call(subcommand, self.cluster.config_path, "--host",
                                 self.tables[index]["address"], *arguments, check=check)

    def find_launcher(self, index):
        """Returns the process id of the host's `talvik up`, or None."""
        return next((process_id for process_id, arguments in self.cluster.find_processes().items()
                     if arguments[1:2] == ["up"] and self.tables[index]["address"] in arguments),
                    None)


def becomes_true(predicate, timeout_s):
    with contextlib.suppress(AssertionError):
        return bool(wait_until(predicate, timeout_s))
    return False
