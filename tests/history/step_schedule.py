"""Draws `[[step]]` tables: faults that the launcher of `talvik run` cannot inject.

They also hit a starting or draining run and the time between runs, and any earlier state of a
disk can return. step_runner.py executes them in order, each `delay` after the previous one.
"""

from fault_schedule import SOURCE_TIMEOUT_S, STORAGE_TIMEOUT_S, format_time

APPENDED_FILE_PATTERN = "**/*.tv[tl]"  # The trigger record, and ledger archives.


class StepGenerator:
    """Each draw_* method returns (time_s, step) pairs."""

    def __init__(self, scenario, generator):
        self.random = generator
        self.cluster = scenario["cluster"]
        self.block_time = generator.choice([0.1, 0.3, 1])
        self.longest_fault = generator.choice([0.15, 0.5])
        self.busy_intervals = []  # Rows of node, start and end, in the run being drawn.
        self.replaced_nodes = {}  # By role: the one node that may lose its disk in this run.

    def list_nodes(self, role):
        count = {"storage": self.cluster["storage_nodes"], "readout": self.cluster["readouts"],
                 "filter": self.cluster["filters"]}.get(role, 3)
        return [f"{role}:{index}" for index in range(count)]

    def pick_nodes(self, role):
        nodes = self.list_nodes(role)
        return self.random.sample(nodes, self.random.choice([1, 2, len(nodes), len(nodes)]))

    def draw_fault(self, start, action, nodes, length=None, replaces_disk=False):
        """Omits the nodes that have another fault at that time."""
        end = start + (length or self.random.uniform(0.01, self.longest_fault))
        busy_nodes = {node for node, first, last in self.busy_intervals
                      if first <= end and start <= last}
        nodes = [node for node in nodes if node not in busy_nodes]
        self.busy_intervals += [(node, start, end) for node in nodes]
        steps = [(start, {"action": action, "nodes": nodes})]
        if replaces_disk:
            age = self.random.choice([0, 0, 1, 1, 1, 2, 3, self.random.randrange(20)])
            steps.append((start, {"action": "replace_disk", "nodes": nodes, "age": age}))
            if self.random.random() < 0.25:
                steps.append((start, {"action": "truncate_file", "nodes": nodes,
                                      "pattern": APPENDED_FILE_PATTERN,
                                      "byte_count": self.random.choice([1, 300, 3000])}))
        return [*steps, (end, {"action": "start", "nodes": nodes})] if nodes else []

    def draw_disk_copy(self, start, node):
        steps = self.draw_fault(start, "pause", [node], 0.001)
        return steps and [steps[0], (start, {"action": "copy_disk", "nodes": [node]}), steps[1]]

    def draw_incident(self, start, role):
        """Replaces a disk of `role`, possibly in a stall of commits and beside other restarts."""
        node = self.replaced_nodes[role]
        steps = self.draw_disk_copy(start - self.random.choice([0.02, 0.1, 0.5]), node)
        if self.random.random() < 0.6:
            lead_time = self.random.choice([0.03, 0.15, 0.6])
            stalled = self.pick_nodes(self.random.choice(["etcd", "etcd", "manager", "storage",
                                                          "filter", "readout"]))
            steps += self.draw_fault(start - lead_time, "pause", stalled,
                                     lead_time + self.random.uniform(0, 0.6))
        time = start
        for _ in range(self.random.choice([1, 1, 2, 3])):
            length = self.random.uniform(0.01, self.longest_fault)
            if role == "storage" and self.random.random() < 0.3:
                length = STORAGE_TIMEOUT_S + 0.5  # Its batches are relocated.
            steps += self.draw_fault(time, "kill", [node], length, self.random.random() < 0.85)
            time += length + self.random.choice([0.02, 0.05, 0.15, 0.4])
        for other_role in ("manager", "readout", self.random.choice(["etcd", "storage", "filter"])):
            if self.random.random() < 0.5:
                delay = self.random.choice([0, self.random.uniform(-0.1, time - start)])
                steps += self.draw_fault(start + delay, "kill", self.pick_nodes(other_role))
        return steps

    def draw_command(self, time, command, **members):
        return [(time, {"action": "send_command", "body": {"command": command, **members}})]

    def draw_run(self, run, roles):
        duration = round(self.random.uniform(0.8, 3), self.random.choice([0, 2]))
        self.busy_intervals = []
        self.replaced_nodes = {"trigger": "trigger:0", **{
            role: self.random.choice(self.list_nodes(role)) for role in ("storage", "etcd")}}
        steps = []
        for _ in range(self.random.randint(1, 3)):
            time = self.random.uniform(0, duration)
            anchor = self.random.choice([0.05, time, time, time - time % self.block_time, duration,
                                         duration, duration + 0.5])
            steps += self.draw_incident(anchor + self.random.uniform(-0.05, 0.08),
                                        self.random.choice(roles))
        if self.random.random() < 0.15:
            steps += self.draw_fault(self.random.uniform(0, duration),
                                     self.random.choice(["kill", "pause"]),
                                     self.pick_nodes("readout"), SOURCE_TIMEOUT_S + 1)
        if self.random.random() < 0.25:
            steps += self.draw_command(self.random.uniform(0, duration), "stop")
        if self.random.random() < 0.25:
            steps += self.draw_command(duration + self.random.uniform(0.1, 0.7), "start",
                                       duration_s=1)
        if run > 1 and self.random.random() < 0.2:
            steps += self.draw_command(self.random.uniform(0, duration), "prune",
                                       run=self.random.randrange(1, run), force=True)
        steps.sort(key=lambda row: row[0])
        return [(0, {"action": "start_run", "duration_s": duration}),
                *((max(time, 0), step) for time, step in steps)]


def apply_steps(scenario, generator, roles):
    """Replaces the faults of `scenario` by steps that replace the disks of `roles`."""
    scenario["cluster"].update(readouts=4, filters=2)
    steps = StepGenerator(scenario, generator)
    scenario["trigger"]["luminosity_block"] = format_time(steps.block_time)
    scenario["storage"]["repair_rate"] = generator.choice(["2MB/s", "200MB/s"])
    selection = scenario["selection"]["parameters"]
    selection.update(hang_modulus=0, sleep_us=min(selection["sleep_us"], 1500))
    scenario["fault"] = []
    scenario["step"] = []
    for run in range(1, 3 * scenario["trigger"]["runs"] + 1):
        previous_time = 0
        for time, step in steps.draw_run(run, roles):
            scenario["step"].append({"delay": format_time(time - previous_time), **step})
            previous_time = time
    if "storage" in roles:
        scenario["storage"]["scrub_interval"] = "500ms"
        scenario["step"].append({"action": "damage_files",
                                 "nodes": [steps.replaced_nodes["storage"]]})


def apply_planned_restarts(scenario, generator):
    """Replaces the faults of `scenario` by `ctl restart`, with faults of single nodes in it."""
    apply_steps(scenario, generator, ["trigger"])  # For its settings.
    steps = StepGenerator(scenario, generator)
    scenario["step"] = []
    for run in range(scenario["trigger"]["runs"]):
        roles = generator.sample(["filter", "storage", "etcd", "manager", "trigger", "readout"], 3)
        scenario["step"] += [
            {"action": "start_run", "duration_s": 0},
            {"action": "begin_restart", "target": " ".join(roles) if run else "all",
             "delay": "0.3s"}]
        for _ in range(generator.randint(2, 5)):
            nodes = [generator.choice(steps.list_nodes(
                generator.choice(["manager", "manager", "filter", "storage"])))]
            scenario["step"] += [
                {"action": generator.choice(["kill", "pause"]), "nodes": nodes,
                 "delay": format_time(generator.uniform(0, 3))},
                {"action": "start", "nodes": nodes,
                 "delay": format_time(generator.uniform(0, 0.5))}]
        scenario["step"] += [{"action": "finish_restart"},
                             {"action": "send_command", "body": {"command": "stop"}}]


def add_retirements(scenario, generator):
    """A storage node retires during every second run, and then returns with an empty disk."""
    runs = []
    for step in scenario["step"]:
        runs += [[]] * (step["action"] == "start_run")
        runs[-1].append(step)
    nodes = [f"storage:{index}" for index in range(scenario["cluster"]["storage_nodes"])]
    for steps in runs[1::2]:
        retired, other = generator.sample(nodes, 2)
        outage = [{"action": action, "nodes": [other], "delay": format_time(delay)}
                  for action, delay in (("kill", generator.uniform(0, 0.3)),
                                        ("start", generator.choice([0.2, STORAGE_TIMEOUT_S + 1])))]
        steps[1:1] = [{"action": "retire", "nodes": [retired]}, *outage * generator.randrange(2)]
        steps.append({"action": "discard_retired", "nodes": [retired]})
    scenario["step"] = [step for steps in runs for step in steps]
