"""The parameters of a farm, and what follows from them alone: its ceiling and any exclusion."""
import dataclasses
import heapq
import math
import random
from typing import NamedTuple

IDEAL_LATENCY_S = 0.2  # The limit of an ideal queue's 99.9th percentile.
LATE_FRACTION = 0.001
NORMAL_QUANTILE = 3.09  # Of 1 - LATE_FRACTION.
FRAGMENT_HEADER_BYTES = 32
ALGORITHM_S_PER_BYTE = 1e-10  # Of the built-in selection, without its extra time.
READOUT_S_PER_BYTE = 0.6e-9  # To produce it and to send it.
FILTER_S_PER_BYTE = 0.3e-9  # To receive it.
DISK_BYTES_PER_S = 1e9
SYNC_TIME_S = 1.5e-3
IDEAL_QUEUE_EVENT_COUNT = 100_000
IDEAL_QUEUE_PRECISION = 0.01


class SourceGroup(NamedTuple):
    source_count: int
    mean_size: int


class Deviation(NamedTuple):
    """Some nodes of one role have less of one resource than the others."""
    role: str
    indices: range
    resource: str  # A member of Node.
    value: float
    is_temporary: bool = False  # It lasts only for Farm.change_interval.


class Node(NamedTuple):
    link_rate: float
    delay: float = 0  # One way, of its link.
    loss: float = 0
    speed: float = 1
    extra_sync_time: float = 0
    slot_count: float = 0  # 0 for a drained filter.


@dataclasses.dataclass(frozen=True)
class Farm:
    """Times are seconds, sizes bytes, and link rates bits per second."""
    seed: int
    source_groups: tuple[SourceGroup, ...]
    size_sigma: float
    event_sigma: float
    filter_count: int
    slot_count: int  # Of each filter.
    selection_time: float
    selection_sigma: float  # Of a lognormal distribution.
    max_selection_time: float
    spins: bool
    accept_fraction: float
    storage_count: int
    write_rate: float  # Bytes per second, of each storage node.
    extra_sync_time: float
    readout_link_rate: float
    filter_link_rate: float
    storage_link_rate: float
    rack_count: int
    uplink_rate: float
    port_queue: int
    mtu: int
    network_delay: float  # This and `network_loss` are those of each filter's link.
    network_loss: float
    buffer_time: float | None
    train_depth: float  # Bunch trains: the modulation of the trigger rate.
    train_period: float
    deviations: tuple[Deviation, ...]
    change_interval: tuple[float, float]

    def list_fragment_sizes(self) -> list[int]:
        return [group.mean_size + FRAGMENT_HEADER_BYTES for group in self.source_groups
                for _ in range(group.source_count)]

    def get_event_size(self) -> int:
        return sum(self.list_fragment_sizes())

    def get_usual_node(self, role: str) -> Node:
        return {"readout": Node(self.readout_link_rate), "manager": Node(math.inf),
                "filter": Node(self.filter_link_rate, self.network_delay, self.network_loss,
                               slot_count=self.slot_count),
                "storage": Node(self.storage_link_rate, extra_sync_time=self.extra_sync_time)}[role]

    def count_nodes(self, role: str) -> int:
        return {"readout": sum(group.source_count for group in self.source_groups), "manager": 3,
                "filter": self.filter_count, "storage": self.storage_count}[role]

    def list_nodes(self, role: str) -> list[Node]:
        """Returns them during `change_interval`, which is the farm's slowest state."""
        nodes = [self.get_usual_node(role)] * self.count_nodes(role)
        for deviation in self.deviations:
            for index in deviation.indices if deviation.role == role else ():
                nodes[index] = nodes[index]._replace(**{deviation.resource: deviation.value})
        return nodes

    def get_goodput(self, link_rate: float, loss: float = 0) -> float:
        """Returns bytes of data per second."""
        return link_rate * (1 - loss) * (self.mtu - 52) / (self.mtu + 14) / 8


def get_mean_selection_time(farm: Farm) -> float:
    """Returns the mean of the capped lognormal distribution, plus the algorithm's own time."""
    def get_probability_below(deviation: float) -> float:
        return math.erfc(-deviation / math.sqrt(2)) / 2
    sigma = farm.selection_sigma
    deviation = math.log(farm.max_selection_time / farm.selection_time) / sigma + sigma / 2
    return (farm.selection_time * get_probability_below(deviation - sigma)
            + farm.max_selection_time * get_probability_below(-deviation)
            + ALGORITHM_S_PER_BYTE * farm.get_event_size())


def list_filter_capacities(farm: Farm) -> list[tuple[float, float]]:
    """Returns for each filter the event rate of its slots, and that of its link and its thread."""
    selection_time = get_mean_selection_time(farm)
    event_size = farm.get_event_size()
    copy_count = 2 * farm.accept_fraction
    return [(node.slot_count * node.speed / selection_time,
             min(farm.get_goodput(node.link_rate, node.loss) / max(1, copy_count),
                 node.speed / FILTER_S_PER_BYTE / (1 + copy_count)) / event_size)
            for node in farm.list_nodes("filter")]


def get_uplink_bytes_per_event(farm: Farm) -> float:
    """Returns the mean load of the busiest direction of any rack's uplink."""
    def get_rack_share(weights: list[float], rack: int) -> float:
        return sum(weight for index, weight in enumerate(weights)
                   if index * farm.rack_count // len(weights) == rack) / sum(weights)
    loads = []
    for rack in range(farm.rack_count):
        sources = get_rack_share([float(size) for size in farm.list_fragment_sizes()], rack)
        filters = get_rack_share([min(rates) for rates in list_filter_capacities(farm)], rack)
        storage = len(range(rack, farm.storage_count, farm.rack_count)) / farm.storage_count
        copies = 2 * farm.accept_fraction
        loads += [sources * (1 - filters) + copies * filters * (1 - storage),
                  filters * (1 - sources) + copies * storage * (1 - filters)]
    return max(loads) * farm.get_event_size()


def get_capacities(farm: Farm) -> dict[str, float]:
    """Returns the trigger rate that saturates each resource."""
    readouts = list(zip(farm.list_nodes("readout"), farm.list_fragment_sizes()))
    filters = list_filter_capacities(farm)
    slot_bound_rate = sum(slots for slots, link in filters if slots <= link)
    link_bound_rate = sum(link for slots, link in filters if slots > link)
    write_rates = [min(farm.get_goodput(node.link_rate, node.loss), farm.write_rate)
                   for node in farm.list_nodes("storage")]
    capacities = {
        "slots" if slot_bound_rate >= link_bound_rate else "filter_link":
            slot_bound_rate + link_bound_rate,
        "readout_link": min(farm.get_goodput(node.link_rate, node.loss) / size
                            for node, size in readouts),
        "readout_cpu": min(node.speed / READOUT_S_PER_BYTE / size for node, size in readouts),
        # No node can take both copies of an event.
        "storage": min(sum(write_rates) / 2, sum(write_rates) - max(write_rates))
        / (farm.accept_fraction * farm.get_event_size())}
    if farm.rack_count > 1:
        capacities["uplink"] = farm.get_goodput(farm.uplink_rate) / get_uplink_bytes_per_event(farm)
    return capacities


def find_bottleneck(farm: Farm) -> tuple[str, float]:
    """Returns the tightest resource and its capacity."""
    return min(get_capacities(farm).items(), key=lambda item: item[1])


def list_fixed_latencies(farm: Farm) -> list[float]:
    """Returns for each filter the round trips and the sync that an accepted event needs.

    The assignment and the report make one round trip, the pull another, and the write a third. It
    goes to the two storage nodes that answer first.
    """
    readout_time = max(2 * node.delay for node in farm.list_nodes("readout"))
    storage_time = sorted(2 * node.delay + SYNC_TIME_S + node.extra_sync_time
                          for node in farm.list_nodes("storage"))[1]
    return [6 * node.delay + readout_time + storage_time for node in farm.list_nodes("filter")]


def get_unloaded_latency(farm: Farm) -> float:
    """Returns the time that the hardware needs for a large accepted event with a long selection."""
    def get_quantile_factor(sigma: float) -> float:
        return math.exp(NORMAL_QUANTILE * sigma - sigma**2 / 2)
    sizes = farm.list_fragment_sizes()
    # The sum of the sources varies less than one of them.
    sum_sigma = farm.size_sigma * math.hypot(*sizes) / sum(sizes)
    event_bits = 8 * sum(sizes) * get_quantile_factor(math.hypot(farm.event_sigma, sum_sigma))
    fragment_bits = 8 * max(sizes) * get_quantile_factor(
        math.hypot(farm.event_sigma, farm.size_sigma))
    readout_rate, filter_rate, storage_rate = (
        min(node.link_rate for node in farm.list_nodes(role))
        for role in ("readout", "filter", "storage"))
    path_rate = min(filter_rate, farm.uplink_rate if farm.rack_count > 1 else math.inf)
    build_time = max(event_bits / path_rate, fragment_bits / readout_rate)
    selection_time = (min(farm.selection_time * get_quantile_factor(farm.selection_sigma),
                          farm.max_selection_time)
                      / min(node.speed for node in farm.list_nodes("filter")))
    storage_time = (max(2 * event_bits / path_rate, event_bits / storage_rate)
                    + event_bits / 8 / farm.write_rate)
    return build_time + selection_time + storage_time + max(list_fixed_latencies(farm))


def find_exclusion(farm: Farm) -> str | None:
    """Returns why the farm is not rated, if it is not."""
    rate = find_bottleneck(farm)[1]
    byte_rate = rate * farm.get_event_size()
    if not 200 <= rate <= 100e3:
        return "the capacity is not between 200 Hz and 100 kHz"
    if (byte_rate > 1.6e9 or rate * len(farm.list_fragment_sizes()) > 1.6e6
            or 2 * farm.accept_fraction * byte_rate > 100e6):
        return "the farm is too large to simulate"
    if get_unloaded_latency(farm) > IDEAL_LATENCY_S:
        return "the hardware needs over 200 ms for one event"
    return None


def fits_one_host(farm: Farm) -> bool:
    """Returns whether 32 cores can run the farm at its capacity, without being its bottleneck."""
    rate = find_bottleneck(farm)[1]
    total_slot_count = farm.filter_count * farm.slot_count
    # A sleep is about 0.1 ms too long.
    has_slots = total_slot_count <= 16 if farm.spins else (
        total_slot_count <= 1600 and farm.selection_time >= 2e-3)
    return (has_slots and rate <= 30e3 and rate * farm.get_event_size() <= 1e9
            and rate * len(farm.list_fragment_sizes()) <= 500e3)


def is_ideal_queue_within_limit(farm: Farm, rate: float, gaps: list[float],
                                selection_times: list[float]) -> bool:
    """Simulates one FIFO queue for all slots. An event takes the slot that has been free longest.

    `gaps` are the times between triggers at a rate of 1 Hz.
    """
    slots = sorted((0.0, node.speed, latency)
                   for node, latency in zip(farm.list_nodes("filter"), list_fixed_latencies(farm))
                   for _ in range(int(node.slot_count)))
    time = 0.0
    late_count = 0
    for gap, selection_time in zip(gaps, selection_times):
        time += gap / rate / (1 + farm.train_depth * math.sin(math.tau * time / farm.train_period))
        free_time, speed, fixed_latency = slots[0]
        end_time = max(time, free_time) + selection_time / speed
        heapq.heapreplace(slots, (end_time, speed, fixed_latency))
        late_count += end_time + fixed_latency - time > IDEAL_LATENCY_S
    return late_count <= LATE_FRACTION * len(gaps)


def compute_ceiling(farm: Farm) -> float:
    """Returns the highest rate at which an ideal queue is timely, capped by links and disks."""
    generator = random.Random(farm.seed)
    sigma = farm.selection_sigma
    algorithm_time = ALGORITHM_S_PER_BYTE * farm.get_event_size()
    gaps = [generator.expovariate(1) for _ in range(IDEAL_QUEUE_EVENT_COUNT)]
    selection_times = [
        algorithm_time + min(farm.selection_time * generator.lognormvariate(-sigma**2 / 2, sigma),
                             farm.max_selection_time) for _ in gaps]
    low, high = 0.0, find_bottleneck(farm)[1]
    if is_ideal_queue_within_limit(farm, high, gaps, selection_times):
        return high
    while high - low > IDEAL_QUEUE_PRECISION * high:
        middle = (low + high) / 2
        if is_ideal_queue_within_limit(farm, middle, gaps, selection_times):
            low = middle
        else:
            high = middle
    return low
