"""Distributes the nodes of a scenario over hosts, and writes the cluster file."""
import dataclasses
import json
import tomllib
from pathlib import Path
from typing import Any

ROLES = ("control", "trigger", "storage", "readout", "filter", "idle")


@dataclasses.dataclass
class Host:
    address: str
    roles: list[str]


def parse_hosts(addresses: str, layout: str) -> list[Host]:
    """`layout` gives the roles of consecutive `addresses`, such as "control+trigger:1,filter:8"."""
    host_roles: list[list[str]] = []
    for group in layout.split(","):
        names, _, count = group.partition(":")
        if not count.isdigit() or not set(names.split("+")) <= set(ROLES):
            raise ValueError(f"expected ROLE[+ROLE]:COUNT with roles of {ROLES}, but got {group!r}")
        host_roles += [names.split("+")] * int(count)
    address_list = addresses.split(",")
    if len(address_list) != len(host_roles):
        raise ValueError(f"the layout has {len(host_roles)} hosts, "
                         f"but there are {len(address_list)} addresses")
    return [Host(address, roles) for address, roles in zip(address_list, host_roles)]


def distribute_indices(node_count: int, host_count: int, stripe: int = 1) -> list[range]:
    """Returns the node indices of each host. Each group of `stripe` hosts takes a consecutive range
    of nodes, round-robin."""
    if not 0 < host_count <= node_count or stripe < 1 or host_count % stripe:
        raise ValueError(f"cannot distribute node_count={node_count} over host_count={host_count} "
                         f"with stripe={stripe}")
    return [range(first_host * node_count // host_count + offset,
                  (first_host + stripe) * node_count // host_count, stripe)
            for first_host in range(0, host_count, stripe) for offset in range(stripe)]


def format_indices(indices: range) -> str:
    is_contiguous = indices.step == 1 and len(indices) > 1
    return f"{indices[0]}-{indices[-1]}" if is_contiguous else ",".join(map(str, indices))


def load_scenario(path: Path, overrides: list[str]) -> dict[str, Any]:
    """Omits [network] and [filter], which adapt a scenario to one host. Each of `overrides` has the
    form TABLE.KEY=VALUE."""
    settings = tomllib.loads(path.read_text())
    for table_name in ("network", "filter"):
        settings.pop(table_name, None)
    for override in overrides:
        key_path, _, text = override.partition("=")
        *table_names, key = key_path.split(".")
        table = settings
        for table_name in table_names:
            table = table.setdefault(table_name, {})
        try:
            table[key] = tomllib.loads(f"value = {text}")["value"]
        except tomllib.TOMLDecodeError:
            table[key] = text
    return settings


def add_hosts(settings: dict[str, Any], hosts: list[Host], filter_stripe: int) -> None:
    """A control host gets a manager and an etcd member, and a storage host one storage node."""
    cluster = settings["cluster"]
    nodes: dict[str, list[str]] = {host.address: [] for host in hosts}

    def add_nodes(role: str, host_role: str, node_count: int | None = None, stripe: int = 1) -> int:
        addresses = [host.address for host in hosts if host_role in host.roles]
        if not addresses:
            raise ValueError(f"the layout has no {host_role} host")
        ranges = distribute_indices(node_count or len(addresses), len(addresses), stripe)
        for address, indices in zip(addresses, ranges):
            nodes[address].append(f"{role}:{format_indices(indices)}")
        return len(addresses)

    cluster["managers"] = add_nodes("manager", "control")
    cluster["etcd_members"] = add_nodes("etcd", "control")
    add_nodes("trigger", "trigger", 1)
    cluster["storage_nodes"] = add_nodes("storage", "storage")
    add_nodes("readout", "readout", cluster["readouts"])
    add_nodes("filter", "filter", cluster["filters"], filter_stripe)
    settings["host"] = [{"address": address, "nodes": selectors}
                        for address, selectors in nodes.items() if selectors]


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(str(value) if isinstance(value, Path) else value)


def format_cluster_file(settings: dict[str, Any]) -> str:
    return "".join(f"{key} = {format_value(value)}\n" for key, value in settings.items())
