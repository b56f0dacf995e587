"""Modifies a drawn scenario so that it exercises one mechanism that random faults rarely reach."""

import random

from fault_schedule import FaultGenerator, format_time, parse_quantity
from plugin_records import CALIBRATION_SIZE_FACTOR, CALIBRATION_TYPE, FORWARD_TYPE
from step_schedule import add_retirements, apply_planned_restarts, apply_steps

NETWORK_ACTIONS = ("partition", "throttle")


class ProfileGenerator(FaultGenerator):
    """Each apply_* method changes the configuration, and adds its own incidents."""

    def __init__(self, scenario, generator):
        super().__init__(generator, scenario["cluster"])
        self.scenario = scenario
        self.duration = parse_quantity(scenario["trigger"]["duration"])

    def add_incidents(self, draw_incident, count):
        """Adds `count` incidents to each run. `draw_incident` returns (delay_s, fault) pairs."""
        for run in range(1, self.scenario["trigger"]["runs"] + 1):
            for _ in range(round(count)):
                incident = draw_incident()
                length = max(delay for delay, _ in incident)
                start = self.random.uniform(0.2, max(self.duration - length - 0.05, 0.2))
                self.scenario["fault"] += [{"run": run, "at": format_time(start + delay), **fault}
                                           for delay, fault in incident]

    def keep_faults(self, share):
        self.scenario["fault"] = [fault for fault in self.scenario["fault"]
                                  if self.random.random() < share]

    def choose_address_count(self):
        """Puts half of the clusters on one address, where block sizes and defaults differ."""
        if self.random.random() < 0.5:
            self.scenario["fault"] = [fault for fault in self.scenario["fault"]
                                      if fault["action"] not in NETWORK_ACTIONS]
        else:
            self.scenario["network"] = {"enabled": True}

    def set_payload_size(self, mean_size):
        fragments = self.scenario["fragments"]
        fragments.update(mean_size=mean_size, max_size=2 * mean_size)
        fragments["parameters"]["mean_size"] = mean_size

    def draw_trigger_disk_loss(self):
        """Commits may stall first, so that recorded triggers wait when the disk is replaced."""
        stall_time = self.random.choice([0, 0.1, 0.5, 1.5])
        stalled = self.random.choice(["etcd:0-1", "manager", "storage"])
        incident = [(0, self.create_fault("pause", stalled, stall_time, stall_time + 0.5))]
        disk = self.random.choice(["old", "old", "empty", "intact"])
        incident.append((stall_time, self.create_fault("restart", "trigger:0", longest=0.5,
                                                       disk=disk)))
        for targets in (["readout", "readout:0-7", self.pick_node("readout")],
                        ["manager", "manager:leader"], ["trigger:0"]):
            if self.random.random() < 0.6:
                delay = stall_time + self.random.choice([0, self.random.uniform(-0.1, 0.7)])
                incident.append((max(delay, 0), self.create_fault(
                    "restart", self.random.choice(targets), longest=0.5)))
        return incident

    def apply_trigger_disk(self):
        self.keep_faults(self.random.choice([0, 0.3]))
        self.choose_address_count()
        self.add_incidents(self.draw_trigger_disk_loss, self.random.choice([1, 2]))

    def draw_readout_lag(self):
        action = self.random.choice(["pause", "pause", "restart", "delay_fragments",
                                     "delay_responses", "reorder_fragments"])
        keys = {"delay": format_time(self.random.uniform(0.02, 0.3))} if "delay" in action else {}
        incident = [(0, self.create_fault(action, self.pick_node("readout"), 0.02, 0.6, **keys))]
        if self.random.random() < 0.3:
            target = self.random.choice(["manager:leader", "manager:leader", "trigger:0"])
            incident.append((self.random.uniform(0, 0.1),
                             self.create_fault("restart", target, longest=0.2)))
        return incident

    def apply_readout_lag(self):
        self.keep_faults(0.3)
        self.choose_address_count()
        self.add_incidents(self.draw_readout_lag, 2 * self.duration)

    def draw_readout_restart(self):
        """The farm may stall first, so that the buffer holds a backlog."""
        stall_time = self.random.choice([0, 0.2])
        incident = [(0, self.create_fault("pause", "filter", 0.3, 0.5))] if stall_time else []
        target = self.random.choice(["readout", self.pick_index_node("readout")])
        return [*incident, (stall_time, self.random.choice([
            {"action": "terminate", "target": target},
            self.create_fault("kill", target, longest=0.2)]))]

    def apply_readout_restart(self):
        self.keep_faults(self.random.choice([0, 0.15]))
        self.add_incidents(self.draw_readout_restart, self.duration / 2)

    def draw_path_stall(self):
        """A filter loses one readout, whose fragments may be corrupt too."""
        readout = self.pick_node("readout")
        peers = self.random.choice(["filter", self.pick_index_node("filter")])
        incident = [(0, self.create_fault("partition", readout, 0.05, 0.3, peers=peers,
                                          one_way=self.random.random() < 0.5))]
        if self.random.random() < 0.3:
            incident.append((0, self.create_fault("corrupt_fragments", readout, fraction=0.1)))
        if self.random.random() < 0.3:
            incident.append((self.random.uniform(0, 0.06), self.create_fault(
                self.random.choice(["restart", "pause"]),
                self.random.choice([readout, self.pick_index_node("manager")]), longest=0.3)))
        return incident

    def apply_path_stall(self):
        self.keep_faults(0.3)
        self.scenario["network"] = {"loss": self.random.choice([0, 0.002, 0.02])}
        self.scenario["tcp"] = {"min_retransmission_timeout": self.random.choice(["10ms", "0s"])}
        self.add_incidents(self.draw_path_stall, 2 * self.duration)

    def draw_failover(self):
        if "network" in self.scenario and self.random.random() < 0.3:
            return [(0, self.create_fault("partition", self.pick_index_node("manager"),
                                          longest=3, peers="manager"))]
        return [(0, self.create_fault("restart", "manager:leader", longest=0.3))]

    def apply_takeover(self):
        self.keep_faults(0.3)
        self.choose_address_count()
        self.add_incidents(self.draw_failover, 2 * self.duration)

    def draw_gap(self):
        """The readout misses about 100 MB of events, which are all stored."""
        incident = [(0, self.create_fault("restart", self.pick_node("readout"), 1.2, 1.8,
                                          disk="empty"))]
        for _ in range(2):
            target = self.pick_node("manager", "filter", "storage")
            incident.append((self.random.uniform(1.5, 2.3), self.create_fault(
                self.random.choice(["restart", "pause"]), target, longest=0.3)))
        return incident

    def apply_gap(self):
        self.keep_faults(0.15)
        self.choose_address_count()
        self.set_payload_size(4000)
        self.scenario["trigger"]["rate"] = 1000
        self.scenario["readout"] = {"buffer_time": "3s"}
        self.scenario["selection"]["parameters"].update(accept_modulus=50, sleep_us=0)
        self.add_incidents(self.draw_gap, 1)

    def apply_reserve(self):
        """The sources write up to three times the `mean_size` from which the buffers derive."""
        self.choose_address_count()
        self.scenario["fragments"]["mean_size"] = self.random.choice([100, 200, 300])
        self.scenario["readout"] = {"buffer_time": self.random.choice(["200ms", "500ms", "2s"])}

    def apply_congestion(self):
        self.keep_faults(0.5)
        self.choose_address_count()
        self.scenario["selection"]["parameters"].update(accept_modulus=1, sleep_us=0)
        self.scenario["storage"].update(
            max_unsynced_size="64KiB", max_write_size="64KiB",
            max_write_rate=self.random.choice(["2MB/s", "4MB/s"]),
            memory=self.random.choice(["1MiB", "256MiB"]))

    def apply_slow_sync(self):
        """One node syncs slowly throughout, so a commit that does not wait for it shows."""
        self.keep_faults(0.3)
        self.choose_address_count()
        target = self.random.choice(["trigger:0", "storage:0", "storage:1"])
        self.scenario["trigger"]["lookahead"] = "0s"
        self.scenario["fault"] += [
            {"run": run, "at": "0ms", "for": format_time(self.duration), "action": "slow_sync",
             "target": target, "delay": "80ms"}
            for run in range(1, self.scenario["trigger"]["runs"] + 1)]

    def draw_readout_outage(self):
        action = self.random.choice(["kill", "pause"])
        return [(0, self.create_fault(action, self.pick_node("readout"), 2.2, 3)),
                (self.random.uniform(1.9, 3), self.create_fault("restart", "manager:leader"))]

    def apply_options(self):
        """Enables the settings that are off by default."""
        self.keep_faults(0.5)
        self.choose_address_count()
        self.scenario["manager"].update(source_timeout="2s", auto_mask_after="100ms",
                                        block_events=self.random.choice([0, 7, 200]))
        self.scenario["trigger"]["lookahead"] = self.random.choice(["0s", "100ms", "1s"])
        self.scenario["selection"]["path"] = [
            {"name": name, "prescale": self.random.choice(prescales)}
            for name, prescales in (("first", [1, 2]), ("second", [0, 3]))]
        self.add_incidents(self.draw_readout_outage, 1)

    def draw_source_failure(self):
        """A source fails for longer than its timeout, and another fault meets the recovery."""
        readout = f"readout:{self.random.choice([1, 2, 3, 9])}"
        action = self.random.choice(["kill", "restart", "pause", "misnumber_fragments"])
        keys = {"fraction": 1} if action == "misnumber_fragments" else {}
        target = self.random.choice(["manager:leader", "trigger:0", "filter:busiest"])
        return [(0, self.create_fault(action, readout, 1.2, 2.5, **keys)),
                (self.random.uniform(0.8, 2.5), self.create_fault("restart", target, longest=0.3))]

    def apply_source_failure(self):
        """Physics can go on without one of the readouts 1 to 3."""
        self.keep_faults(0.2)
        self.choose_address_count()
        self.scenario["manager"]["source_timeout"] = "1s"
        self.scenario["fragments"]["group"] = [{"sources": "1-3", "required": False}]
        self.add_incidents(self.draw_source_failure, self.duration / 3)

    def draw_stall(self):
        target = self.random.choice(["manager", "etcd", "filter", "storage", "filter:0-7"])
        return [(0, self.create_fault(self.random.choice(["pause", "restart"]), target, 0.5, 1.2))]

    def apply_backlog(self):
        """Stalls, after which fresh events overtake the old ones across many luminosity blocks."""
        self.keep_faults(0.15)
        self.choose_address_count()
        self.scenario["cluster"]["filters"] = 16
        self.scenario["trigger"].update(rate=1000, luminosity_block="250ms")
        self.scenario["readout"] = {"buffer_time": "8s"}
        self.scenario["selection"].update(slots=8, worker_start="fork")
        self.scenario["selection"]["parameters"].update(sleep_us=60_000, sleep_spread_us=40_000)
        self.add_incidents(self.draw_stall, self.duration / 3)

    def draw_outage(self):
        """A whole role fails, and perhaps a readout or the manager meanwhile or in the drain."""
        length = self.random.uniform(0.3, 0.5) * self.duration
        action = self.random.choice(["pause", "restart"])
        incident = [(0, self.create_fault(action, target, length, length)) for target in
                    self.random.choice([["filter"], ["storage"], ["manager", "etcd"]])]
        target = self.random.choice(["manager:leader", self.pick_node("readout")])
        return [*incident, (self.random.uniform(0.7, 1.2) * length,
                            self.create_fault("restart", target, longest=0.3))]

    def apply_outage(self):
        """Outages that are much longer than the buffers, which grow into spare memory."""
        self.keep_faults(self.random.choice([0, 0.2]))
        self.choose_address_count()
        self.scenario["readout"] = {"buffer_size": "1MB", "outage_time": "30s"}
        self.add_incidents(self.draw_outage, 1)

    def apply_trigger_types(self):
        """Readouts 1 and 2 answer only some trigger types. Type 2 is rare, large and limited."""
        self.keep_faults(0.6)
        self.choose_address_count()
        self.scenario["trigger"]["type"] = [
            {"id": FORWARD_TYPE, "fraction": 0.18},
            {"id": CALIBRATION_TYPE, "fraction": 0.02, "max_in_flight": self.random.choice([1, 4])}]
        fragments = self.scenario["fragments"]
        fragments["type"] = [{"id": CALIBRATION_TYPE,
                              "max_size": CALIBRATION_SIZE_FACTOR * fragments["max_size"]}]
        fragments["group"] = [
            {"sources": "1", "trigger_types": [FORWARD_TYPE, CALIBRATION_TYPE], "required": False},
            {"sources": "2", "trigger_types": [0, CALIBRATION_TYPE]}]
        self.add_incidents(self.draw_source_failure, 1)

    def apply_transfer(self):
        """Transfers prune each luminosity block during the faults, and are killed at random."""
        self.keep_faults(0.7)
        self.choose_address_count()
        self.scenario["transfer"] = {"process_count": self.random.choice([1, 2])}
        self.scenario["trigger"]["luminosity_block"] = "500ms"
        self.scenario["storage"]["segment_max_age"] = "500ms"
        self.scenario["selection"]["path"] = [
            {"name": "first", "streams": ["physics", "express"]},
            {"name": "second", "streams": self.random.choice([[], ["physics"]])}]

    def apply_destination_outage(self):
        self.apply_transfer()
        self.scenario["transfer"]["has_outages"] = True

    def apply_luminosity(self):
        """Corrupt readings and lost trigger disks, with short blocks that a transfer prunes."""
        self.apply_transfer()
        self.keep_faults(0.3)
        self.scenario["hardware"] = {}
        self.scenario["trigger"]["parameters"] = {"corrupt_modulus": self.random.choice([50, 500])}
        self.add_incidents(self.draw_trigger_disk_loss, self.random.choice([1, 2]))

    def draw_manager_isolation(self):
        """The active manager keeps etcd and loses its peers, so it must yield to a standby."""
        length, is_one_way = self.random.uniform(0.8, 3), self.random.random() < 0.3
        roles = self.random.choice([["filter"], ["readout"], ["filter", "readout"]])
        return [(0, self.create_fault("partition", "manager:leader", length, length, peers=role,
                                      one_way=is_one_way)) for role in roles]

    def draw_report_loss(self):
        """Verdicts that wait for a report die with their filter, or meet a failover."""
        target = self.random.choice(["filter:busiest", "filter:0-7", "manager:leader"])
        return [(0, self.create_fault(self.random.choice(["restart", "pause"]), target,
                                      longest=0.4))]

    def apply_farm(self):
        """A selection of 80 ms at 80% of the slots, whose reports are held and merged."""
        self.keep_faults(0.3)
        self.scenario["cluster"]["filters"] = 16
        self.scenario["trigger"]["rate"] = 1280
        self.scenario["selection"].update(slots=8, worker_start="fork")
        self.scenario["selection"]["parameters"].update(sleep_us=30_000, sleep_spread_us=100_000)
        self.add_incidents(self.draw_manager_isolation, self.duration / 4)
        self.add_incidents(self.draw_report_loss, self.duration)

    def draw_lowest_filter_fault(self):
        action = self.random.choice(["restart", "pause", "partition"])
        peers = ["filter:2-15", "manager"]
        keys = {"peers": self.random.choice(peers)} if action == "partition" else {}
        return [(0, self.create_fault(action, f"filter:{self.random.randrange(2)}",
                                      longest=0.6, **keys))]

    def apply_lowest_filters(self):
        self.apply_farm()
        self.add_incidents(self.draw_lowest_filter_fault, self.duration)

    def draw_pool_fault(self):
        """filter:0 is the first builder and the dispatcher of the pool filter:0-7."""
        target = self.random.choice(["filter:0", "filter:busiest", "filter:0-3", "filter:0-7",
                                     self.pick_index_node("filter")])
        action = self.random.choice(["restart", "pause", "partition", "throttle", "drain"])
        keys = {"partition": {"peers": self.random.choice(["filter:4-15", "manager"]),
                              "one_way": self.random.random() < 0.5},
                "throttle": {"loss": 0.05}}.get(action, {})
        if keys:
            target = self.random.choice(["filter:0", "filter:1", "filter:0-3"])
        return [(0, self.create_fault(action, target, longest=0.6, **keys))]

    def apply_pools(self):
        """Two slot pools, in which builders send most events to other filters."""
        self.apply_farm()
        self.scenario["cluster"]["racks"] = 2
        self.scenario["trigger"]["rate"] = 700
        self.add_incidents(self.draw_pool_fault, 2 * self.duration)

    def apply_datagram_loss(self):
        """Responses of many datagrams, of which some are lost and requested again."""
        self.apply_path_stall()
        self.scenario["network"].update(loss=self.random.choice([0.005, 0.03]), mtu=1500)
        self.set_payload_size(6000)
        self.scenario["trigger"]["rate"] = 200
        self.scenario["readout"] = {"buffer_time": "3s"}

    def apply_planned_restarts(self):
        apply_planned_restarts(self.scenario, self.random)

    def apply_retirement(self):
        self.scenario["cluster"]["storage_nodes"] = self.random.choice([3, 4])
        apply_steps(self.scenario, self.random, ["etcd", "trigger"])
        add_retirements(self.scenario, self.random)

    def apply_trigger_swaps(self):
        apply_steps(self.scenario, self.random, ["trigger"])

    def apply_disk_swaps(self):
        apply_steps(self.scenario, self.random, ["storage", "storage", "etcd", "trigger"])


PROFILES = [name.removeprefix("apply_") for name in vars(ProfileGenerator)
            if name.startswith("apply_")]


def apply_profile(scenario, profile):
    """Modifies and returns `scenario`. The profile "mixed" is chosen by the seed."""
    seed = scenario["seed"]
    name = PROFILES[seed % len(PROFILES)] if profile == "mixed" else profile
    getattr(ProfileGenerator(scenario, random.Random(f"{name}-{seed}")), f"apply_{name}")()
    return scenario
