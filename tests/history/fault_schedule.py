"""Draws a scenario with random faults from a seed."""

import json
import random
import re

SOURCE_TIMEOUT_S = 4
STORAGE_TIMEOUT_S = 2
READOUT_COUNT = 16
UNITS = {"": 1, "Hz": 1, "kHz": 1e3, "MHz": 1e6, "ns": 1e-9, "us": 1e-6, "ms": 1e-3, "s": 1,
         "min": 60, "h": 3600}


def parse_quantity(value):
    """Returns a rate in Hz, or a duration in seconds."""
    number, unit = re.fullmatch(r"([0-9.]+)\s*([A-Za-z]*)", str(value)).groups()
    return float(number) * UNITS[unit]


def format_value(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_value(value[key])}" for key in value) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value)


def format_scenario(scenario):
    lines = [f"seed = {scenario['seed']}"]
    for name, value in scenario.items():
        if name == "seed":
            continue
        is_array = isinstance(value, list)
        for table in value if is_array else [value]:
            lines += ["", f"[[{name}]]" if is_array else f"[{name}]"]
            lines += [f"{key} = {format_value(table[key])}" for key in table]
    return "\n".join(lines) + "\n"


def format_time(seconds):
    return f"{round(seconds * 1000)}ms"


class FaultGenerator:
    """Each draw_* method returns the faults of one incident, without `at` and `run`."""

    def __init__(self, generator, cluster):
        self.random = generator
        self.counts = {"readout": cluster["readouts"], "filter": cluster["filters"],
                       "storage": cluster["storage_nodes"], "manager": 3, "etcd": 3, "trigger": 1}
        self.roles = list(self.counts)
        self.longest_fault = 1.8
        self.weights = {
            self.draw_process_fault: 10, self.draw_group_fault: 3, self.draw_partition: 5,
            self.draw_link_fault: 1, self.draw_timeout: 2, self.draw_disk_fault: 3,
            self.draw_fragment_fault: 2, self.draw_straggler: 1, self.draw_clock_step: 1,
            self.draw_drain: 1}

    def narrow_faults(self):
        """Keeps a few roles and kinds of fault, which makes their rare interleavings likely."""
        self.roles = ["manager", *self.random.sample(self.roles, 2)]
        self.longest_fault = self.random.choice([0.2, 0.5])
        kinds = [self.draw_process_fault, *self.random.sample(list(self.weights), 3)]
        self.weights = {kind: self.weights[kind] for kind in kinds}

    def pick_node(self, *roles):
        role = self.random.choice(roles or self.roles)
        if role in ("manager", "etcd") and self.random.random() < 0.7:
            return f"{role}:leader"
        if role == "filter" and self.random.random() < 0.5:
            return "filter:busiest"
        return f"{role}:{self.random.randrange(self.counts[role])}"

    def pick_index_node(self, role):
        return f"{role}:{self.random.randrange(self.counts[role])}"

    def create_fault(self, action, target, shortest=0.05, longest=None, **keys):
        duration = max(self.random.uniform(shortest, longest or self.longest_fault), 0.001)
        # A third of a readout's restarts are of its machine. This draws no further number.
        if action == "restart" and target.startswith("readout") and int(duration * 1e3) % 3 == 0:
            keys["disk"] = "empty"
        return {"action": action, "target": target, "for": format_time(duration), **keys}

    def draw_process_fault(self):
        action = self.random.choice(["kill", "restart", "pause"])
        return [self.create_fault(action, self.pick_node())]

    def draw_group_fault(self):
        groups = self.random.choice([
            ["manager"], ["etcd"], ["etcd:0-1"], ["filter"], ["storage"], ["storage:0-1"],
            ["manager:leader", "etcd:leader"], ["manager:leader", "trigger"],
            ["manager:leader", "filter:busiest", self.pick_node("storage")],
            ["manager:leader", self.pick_node("readout")], ["trigger", self.pick_node("readout")]])
        action = self.random.choice(["restart", "restart", "pause"])
        return [self.create_fault(action, target) for target in groups]

    def draw_partition(self):
        target = self.pick_node()
        keys = {"one_way": self.random.random() < 0.4}
        if self.random.random() < 0.5:
            roles = [role for role in self.counts if not target.startswith(role)]
            keys["peers"] = self.random.choice(roles)
        return [self.create_fault("partition", target, **keys)]

    def draw_link_fault(self):
        keys = self.random.choice([{"rate": "2Mbit"}, {"loss": 0.05}, {"delay": "20ms"}])
        role = self.random.choice(["readout", "filter", "storage"])
        return [self.create_fault("throttle", self.pick_index_node(role), **keys)]

    def draw_timeout(self):
        role = self.random.choice(["readout", "storage", "storage"])
        timeout = SOURCE_TIMEOUT_S if role == "readout" else STORAGE_TIMEOUT_S
        action = self.random.choice(["kill", "pause", "partition"])
        return [self.create_fault(action, self.pick_node(role), timeout + 0.3, timeout + 2.5)]

    def draw_disk_fault(self):
        action = self.random.choice(["full_disk", "io_error", "slow_sync"])
        keys = {"delay": "150ms"} if action == "slow_sync" else {}
        return [self.create_fault(action, self.pick_node("storage", "storage", "trigger"), **keys)]

    def draw_fragment_fault(self):
        action = self.random.choice(["drop", "duplicate", "reorder", "misnumber", "corrupt"])
        return [self.create_fault(f"{action}_fragments", self.pick_node("readout"),
                                  fraction=self.random.choice([0.02, 0.3, 1]))]

    def draw_straggler(self):
        action = self.random.choice(["delay_fragments", "delay_responses"])
        return [self.create_fault(action, self.pick_node("readout"), delay="50ms")]

    def draw_clock_step(self):
        target = self.pick_index_node(
            self.random.choice(["trigger", "manager", "readout", "filter", "storage"]))
        return [self.create_fault("clock_step", target, step=self.random.choice(["1h", "-1h"]))]

    def draw_drain(self):
        target = self.pick_index_node("filter")
        return [self.random.choice([self.create_fault("drain", target),
                                    {"action": "join", "target": target}])]

    def draw_incident(self):
        return self.random.choices(list(self.weights), list(self.weights.values()))[0]()

    def draw_run_faults(self, run, duration, incident_count):
        incidents = [self.draw_incident() for _ in range(incident_count)]
        # Two copies tolerate one lost disk until they are repaired, which each run's end awaits.
        for role, probability in (("storage", 0.6), ("etcd", 0.6), ("trigger", 0.1)):
            if self.random.random() < probability:
                incidents.append([self.create_fault("restart", self.pick_index_node(role),
                                                    disk=self.random.choice(["old", "empty"]))])
        if self.random.random() < 0.2:
            incidents.append([self.create_fault("corrupt_fragments", self.pick_node("readout"),
                                                fraction=0.1, valid_checksum=True)])
        times = sorted(self.random.uniform(0.2, duration - 0.02) for _ in incidents)
        self.random.shuffle(incidents)
        return [{"run": run, "at": format_time(time), **fault}
                for time, faults in zip(times, incidents) for fault in faults]


def draw_scenario(seed, run_count=2, duration=10):
    generator = random.Random(seed)
    cluster = {"readouts": READOUT_COUNT, "filters": generator.randint(3, 6),
               "storage_nodes": generator.choice([2, 3, 3, 4])}
    is_overloaded = generator.random() < 0.25
    selection = {"accept_modulus": generator.choice([2, 10, 50]),
                 "error_modulus": generator.choice([0, 500]),
                 "crash_modulus": generator.choice([0, 0, 3000]),
                 "hang_modulus": generator.choice([0, 0, 0, 15000]),
                 "sleep_us": 1000 * cluster["filters"] if is_overloaded else 0}
    source = {"mean_size": 300, "drop_modulus": generator.choice([0, 0, 20000])}
    scenario = {
        "seed": seed,
        "cluster": cluster,
        "trigger": {"rate": 2000, "duration": format_time(duration), "runs": run_count,
                    "luminosity_block": "2s", "first_event": generator.choice([0, 2**32 - 3000])},
        "fragments": {"mean_size": 300, "max_size": 600, "parameters": source},
        "selection": {"timeout": "3s", "parameters": selection},
        "readout": {"buffer_size": generator.choice(["256kB", "1MB"])},
        "manager": {"source_timeout": format_time(SOURCE_TIMEOUT_S)},
        "filter": {"memory": "32MiB"},
        "storage": {"timeout": format_time(STORAGE_TIMEOUT_S),
                    "segment_size": generator.choice(["4MiB", "256MiB"])},
        "fault": []}
    faults = FaultGenerator(generator, cluster)
    incident_rates = [0.5, 1, 2]
    if generator.random() < 0.5:
        faults.narrow_faults()
        incident_rates = [2, 4]
    for run in range(1, run_count + 1):
        incident_count = round(duration * generator.choice(incident_rates))
        scenario["fault"] += faults.draw_run_faults(run, duration, incident_count)
    slot_count = generator.choice([1, 4, 8])
    scenario["selection"].update(slots=slot_count,
                                 worker_start=generator.choice(["fork", "fork", "spawn"]))
    selection.update(sleep_us=selection["sleep_us"] * slot_count,
                     slow_modulus=generator.choice([0, 1000]))
    return scenario
