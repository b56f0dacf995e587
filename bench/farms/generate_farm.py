#!/usr/bin/env python3
"""Prints the scenario file of the farm with a given seed. Its trigger rate is its ceiling."""
import argparse
import dataclasses
import math
import random

from farm_model import (DISK_BYTES_PER_S, Deviation, Farm, SourceGroup, compute_ceiling,
                        find_bottleneck, find_exclusion, get_capacities)

LINK_RATES = (100e6, 250e6, 1e9, 2.5e9, 10e9, 10e9)
# Independent draws would be limited by a link in most farms.
BOTTLENECK_WEIGHTS = {"slots": 10, "filter_link": 3, "readout_link": 2, "uplink": 3, "storage": 2}
MAX_DELAY_S = 0.01  # One way.
MAX_LOSS = 0.01
# A role may have one deviation from each of its groups. Two throttles of one link do not combine.
LINK_RESOURCES = ("link_rate", "link_rate", "delay", "loss")
DEVIATING_RESOURCES: dict[str, list[tuple[str, ...]]] = {
    "readout": [LINK_RESOURCES, ("speed",)],
    "filter": [LINK_RESOURCES, ("speed",), ("slot_count",)],
    "storage": [LINK_RESOURCES, ("extra_sync_time",)],
    "manager": [("speed",)]}
DEVIATION_PROBABILITY = 0.25


class FarmRandom(random.Random):
    def draw_log_uniform(self, low: float, high: float) -> float:
        return float(f"{math.exp(self.uniform(math.log(low), math.log(high))):.2g}")

    def draw_count(self, low: int, high: int) -> int:
        return min(high, round(self.draw_log_uniform(low, high)))


def draw_deviation(farm: Farm, role: str, resource: str, generator: FarmRandom) -> Deviation:
    """Affects up to half of the role."""
    node = farm.get_usual_node(role)
    count = generator.draw_count(1, farm.count_nodes(role) // 2)
    first_index = generator.randint(0, farm.count_nodes(role) - count)
    values = {"link_rate": node.link_rate * generator.choice((0.1, 0.25, 0.5)),
              "delay": node.delay + generator.draw_log_uniform(
                  1e-4, max(1e-4, MAX_DELAY_S - farm.network_delay)),
              "loss": generator.draw_log_uniform(max(node.loss, 1e-3), MAX_LOSS),
              "speed": generator.choice((0.25, 0.5, 0.8)),
              "extra_sync_time": node.extra_sync_time + generator.draw_log_uniform(0.005, 0.1),
              "slot_count": 0}
    # The testbed cannot change a speed during a run.
    is_temporary = resource == "slot_count" or (resource != "speed" and generator.random() < 0.5)
    return Deviation(role, range(first_index, first_index + count), resource, values[resource],
                     is_temporary)


def add_deviations(farm: Farm, generator: FarmRandom) -> Farm:
    deviations = tuple(draw_deviation(farm, role, generator.choice(resources), generator)
                       for role, groups in DEVIATING_RESOURCES.items() for resources in groups
                       if generator.random() < DEVIATION_PROBABILITY)
    # A node's speed does not stretch a sleep.
    spins = farm.spins or any((deviation.role, deviation.resource) == ("filter", "speed")
                              for deviation in deviations)
    return dataclasses.replace(farm, deviations=deviations, spins=spins)


def draw_parameters(seed: int, generator: FarmRandom) -> Farm:
    draw_log_uniform, draw_count = generator.draw_log_uniform, generator.draw_count
    source_count = draw_count(4, 400)
    large_count = draw_count(1, source_count // 4)
    medium_count = draw_count(1, source_count // 2)
    weights = [(large_count, draw_log_uniform(1, 20)), (medium_count, draw_log_uniform(1, 4)),
               (source_count - large_count - medium_count, 1.0)]
    unit_size = draw_log_uniform(4e3, 5e6) / sum(count * weight for count, weight in weights)
    filter_count = draw_count(2, 128)
    slot_count = draw_count(1, 320)
    selection_time = draw_log_uniform(50e-6, 0.15)
    return Farm(
        seed=seed,
        source_groups=tuple(SourceGroup(count, max(8, round(weight * unit_size)))
                            for count, weight in weights),
        size_sigma=generator.choice((0.1, 0.3, 0.3, 0.6)),
        event_sigma=generator.choice((0, 0, 0.3)),
        filter_count=filter_count,
        slot_count=slot_count,
        selection_time=selection_time,
        selection_sigma=generator.choice((0.1, 0.4, 0.4, 1.0)),
        max_selection_time=max(0.15, 1.1 * selection_time),
        spins=filter_count * slot_count <= 16,
        accept_fraction=min(1, draw_log_uniform(0.001, 2)),
        storage_count=generator.choice((2, 4, 4, 8)),
        write_rate=draw_log_uniform(5e6, 200e6) if generator.random() < 0.3 else DISK_BYTES_PER_S,
        extra_sync_time=generator.choice((0, 0, 0, 0.005, 0.02)),
        readout_link_rate=generator.choice(LINK_RATES),
        filter_link_rate=generator.choice(LINK_RATES),
        storage_link_rate=generator.choice((1e9, 10e9)),
        rack_count=min(filter_count, generator.choice((1, 1, 2, 4))),
        uplink_rate=generator.choice((1e9, 2.5e9, 10e9)),
        port_queue=generator.choice((128_000, 256_000, 1_000_000, 1_000_000)),
        mtu=generator.choice((1500, 9000, 9000)),
        network_delay=generator.choice((0, draw_log_uniform(2.5e-4, MAX_DELAY_S))),
        network_loss=generator.choice((0, 0, draw_log_uniform(1e-4, MAX_LOSS))),
        buffer_time=generator.choice((None, None, 0.5, 0.35)),
        train_depth=generator.choice((0, 0, 0.3, 0.9)),
        train_period=draw_log_uniform(0.02, 0.2),
        deviations=(),
        change_interval=generator.choice(((0, 4), (2, 6), (2, math.inf))))


def draw_farm(seed: int) -> Farm:
    """Draws the kind of bottleneck, then parameters until they have it and no exclusion."""
    generator = FarmRandom(seed)
    [bottleneck] = generator.choices(list(BOTTLENECK_WEIGHTS), list(BOTTLENECK_WEIGHTS.values()))
    while True:
        farm = add_deviations(draw_parameters(seed, generator), generator)
        if find_bottleneck(farm)[0] == bottleneck and find_exclusion(farm) is None:
            return farm


def format_scenario(farm: Farm, ceiling: float) -> str:
    def format_time(seconds: float) -> str:
        return f"{seconds * 1e3:g}ms"

    def format_link_rate(rate: float) -> str:
        return f"{rate / 1e6:g}Mbit"

    def add_table(header: str, **values: str | float) -> None:
        lines.extend(["", header])
        lines.extend(f'{key} = "{value}"' if isinstance(value, str) else f"{key} = {value}"
                     for key, value in values.items())

    def add_deviation(deviation: Deviation) -> None:
        role, indices, resource, value, is_temporary = deviation
        target = f"{role}:{indices[0]}-{indices[-1]}"
        if resource == "speed":
            return add_table("[[node]]", target=target, speed=value)
        if resource == "link_rate" and not is_temporary:
            return add_table("[[node]]", target=target, link_rate=format_link_rate(value))
        faults: dict[str, dict[str, str | float]] = {
            "link_rate": {"action": "throttle", "rate": format_link_rate(value)},
            "delay": {"action": "throttle", "delay": format_time(value)},
            "loss": {"action": "throttle", "loss": value},
            "extra_sync_time": {"action": "slow_sync",
                                "delay": format_time(value - farm.extra_sync_time)},
            "slot_count": {"action": "drain"}}
        start_time, end_time = farm.change_interval if is_temporary else (0, math.inf)
        length = {"for": format_time(end_time - start_time)} if end_time < math.inf else {}
        add_table("[[fault]]", target=target, at=format_time(start_time), **length,
                  **faults[resource])

    capacities = ", ".join(f"{name} {rate:.0f}" for name, rate in get_capacities(farm).items())
    lines = [f"# Generated farm {farm.seed}: events of {farm.get_event_size()} B.",
             f"# Ceiling: {ceiling:.0f} Hz. Capacities in Hz: {capacities}.", f"seed = {farm.seed}"]
    add_table("[cluster]", readouts=len(farm.list_fragment_sizes()), filters=farm.filter_count,
              storage_nodes=farm.storage_count, racks=farm.rack_count)
    add_table("[trigger]", rate=f"{ceiling:.0f}Hz", duration="60s",
              modulation_depth=farm.train_depth, modulation_period=format_time(farm.train_period))
    add_table("[fragments]", sigma=farm.size_sigma, event_sigma=farm.event_sigma)
    first_source = 0
    for source_count, mean_size in farm.source_groups:
        add_table("[[fragments.group]]", mean_size=f"{mean_size}B",
                  sources=f"{first_source}-{first_source + source_count - 1}")
        first_source += source_count
    add_table("[selection]", slots=farm.slot_count, accept_fraction=farm.accept_fraction,
              extra_time=format_time(farm.selection_time), extra_time_distribution="lognormal",
              extra_time_sigma=farm.selection_sigma,
              extra_time_max=format_time(farm.max_selection_time),
              extra_time_mode="spin" if farm.spins else "sleep")
    add_table("[network]", readout_link_rate=format_link_rate(farm.readout_link_rate),
              filter_link_rate=format_link_rate(farm.filter_link_rate),
              storage_link_rate=format_link_rate(farm.storage_link_rate),
              rack_uplink_rate=format_link_rate(farm.uplink_rate if farm.rack_count > 1 else 0),
              port_queue=f"{farm.port_queue}B", mtu=farm.mtu, delay=format_time(farm.network_delay),
              loss=farm.network_loss)
    if farm.buffer_time:
        add_table("[readout]", buffer_time=format_time(farm.buffer_time))
    if farm.write_rate < DISK_BYTES_PER_S:
        add_table("[storage]", max_write_rate=f"{farm.write_rate / 1e6:g}MB/s")
    if farm.extra_sync_time:
        add_table("[[fault]]", action="slow_sync", target="storage",
                  delay=format_time(farm.extra_sync_time))
    for deviation in farm.deviations:
        add_deviation(deviation)
    return "\n".join(lines) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    farm = draw_farm(parser.parse_args().seed)
    print(format_scenario(farm, compute_ceiling(farm)), end="")


if __name__ == "__main__":
    main()
