#!/usr/bin/env python3
"""Prints the scenario file of the farm with a given seed. Its trigger rate is its ceiling."""
import argparse
import math
import random

from farm_model import (DISK_BYTES_PER_S, Farm, SourceGroup, compute_ceiling, find_bottleneck,
                        find_exclusion, get_capacities)

LINK_RATES = (100e6, 250e6, 1e9, 2.5e9, 10e9, 10e9)
# Independent draws would be limited by a link in most farms.
BOTTLENECK_WEIGHTS = {"slots": 10, "filter_link": 3, "readout_link": 2, "uplink": 3, "storage": 2}


def draw_parameters(seed: int, generator: random.Random) -> Farm:
    def draw_log_uniform(low: float, high: float) -> float:
        return float(f"{math.exp(generator.uniform(math.log(low), math.log(high))):.2g}")

    def draw_count(low: int, high: int) -> int:
        return min(high, round(draw_log_uniform(low, high)))

    source_count = draw_count(4, 400)
    large_count = draw_count(1, source_count // 4)
    medium_count = draw_count(1, source_count // 2)
    weights = [(large_count, draw_log_uniform(1, 20)), (medium_count, draw_log_uniform(1, 4)),
               (source_count - large_count - medium_count, 1.0)]
    unit_size = draw_log_uniform(4e3, 5e6) / sum(count * weight for count, weight in weights)
    filter_count = draw_count(2, 128)
    slot_count = draw_count(1, 320)
    slow_filter_count = draw_count(1, filter_count // 2) if generator.random() < 0.3 else 0
    selection_time = draw_log_uniform(50e-6, 0.15)
    return Farm(
        seed=seed,
        source_groups=tuple(SourceGroup(count, max(8, round(weight * unit_size)))
                            for count, weight in weights),
        size_sigma=generator.choice((0.1, 0.3, 0.3, 0.6)),
        event_sigma=generator.choice((0, 0, 0.3)),
        filter_count=filter_count,
        slot_count=slot_count,
        slow_filter_count=slow_filter_count,
        slow_filter_speed=generator.choice((0.25, 0.5, 0.8)),
        selection_time=selection_time,
        selection_sigma=generator.choice((0.1, 0.4, 0.4, 1.0)),
        max_selection_time=max(0.15, 1.1 * selection_time),
        # A node's speed does not stretch a sleep.
        spins=slow_filter_count > 0 or filter_count * slot_count <= 16,
        accept_fraction=generator.choice((0.01, 0.01, 0.01, 0.05, 0.2)),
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
        network_delay=generator.choice((0, 0, 0, 0.0005)),
        buffer_time=generator.choice((None, None, 0.5, 0.35)),
        train_depth=generator.choice((0, 0, 0.3, 0.9)),
        train_period=draw_log_uniform(0.02, 0.2))


def draw_farm(seed: int) -> Farm:
    """Draws the kind of bottleneck, then parameters until they have it and no exclusion."""
    generator = random.Random(seed)
    [bottleneck] = generator.choices(list(BOTTLENECK_WEIGHTS), list(BOTTLENECK_WEIGHTS.values()))
    while True:
        farm = draw_parameters(seed, generator)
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
              port_queue=f"{farm.port_queue}B", mtu=farm.mtu, delay=format_time(farm.network_delay))
    if farm.buffer_time:
        add_table("[readout]", buffer_time=format_time(farm.buffer_time))
    if farm.write_rate < DISK_BYTES_PER_S:
        add_table("[storage]", max_write_rate=f"{farm.write_rate / 1e6:g}MB/s")
    if farm.slow_filter_count:
        add_table("[[node]]", target=f"filter:0-{farm.slow_filter_count - 1}",
                  speed=farm.slow_filter_speed)
    if farm.extra_sync_time:
        add_table("[[fault]]", action="slow_sync", target="storage",
                  delay=format_time(farm.extra_sync_time))
    return "\n".join(lines) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    farm = draw_farm(parser.parse_args().seed)
    print(format_scenario(farm, compute_ceiling(farm)), end="")


if __name__ == "__main__":
    main()
