"""Injects every kind of fault, and checks the cause, the nodes named, and that the alarms clear."""

import contextlib
import dataclasses
import http.client
import json
import re
import signal
from collections.abc import Callable, Sequence

import pytest

from control_api import OPENER, get_active_origin, request_from_active_manager
from harness import BINARY, HOST_ALARMS, count_decided, create_fault, wait_until
from stall_probe import probe_disk, probe_processor
from test_udp_detector import stop_run

# The buffers fill in under half a second. The standbys take over only in the rows that ask for it.
SETTINGS = {"readout.buffer_size": "200kB", "cluster.managers": 1, "cluster.etcd_members": 1,
            "trigger.duration": "10min"}
REPLICATED = {"cluster.managers": 3, "cluster.etcd_members": 3}
SWITCHED = {"selection.plugin": BINARY.parents[1] / "lib/talvik/tests/libswitched_selection.so",
            "selection.accept_fraction": None}
SLOW_SELECTION = {"selection.slots": 1, "selection.extra_time": "10ms",
                  "selection.extra_time_mode": "sleep"}
KEEP_ALL = {"selection.accept_fraction": 1}  # Without storage, only kept events fill the buffers.
FAULT_SECONDS = 2
# A loaded test machine really does stall healthy processes for a moment.
MAX_HEALTHY_SHARE = 0.15
LOAD_ALARMS = ("busy", "readout_lag")
STARTUP_ALARMS = r"\w+_(unreachable|down|absent|unavailable|unknown|unchecked)|no_filter"
# What a stall of the host itself causes: reasons of dead time, and messages of the alarm `stall`.
PROCESSOR_SYMPTOMS = r"\w+_cpu|selection", "the processor of|a selection that does not return"
DISK_SYMPTOMS = "trigger_disk|etcd|storage", "delays the commit"


@dataclasses.dataclass
class Row:
    reason: str | None  # Of most dead time; None if the fault need not cause any.
    # A pattern for the nodes that may be named; "leader" is the active manager.
    expected_nodes: str = ""
    faults: Sequence[dict] = ()
    settings: dict = dataclasses.field(default_factory=dict)
    alarm: str | None = None  # A code that must appear.
    inject: Callable | None = None  # Takes the Observer, and returns after the repair.
    emulator_options: Sequence | None = None  # If set, the trigger and the sources are hardware.


def create_faults(action, *targets, length=f"{FAULT_SECONDS}s", **keys):
    return [create_fault(action, target, at="2s", length=length, **keys) for target in targets]


class Observer:
    """Polls the status, and keeps every alarm that it has shown."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.alarms = []
        self.origin = None

    def get_status(self):
        """Avoids `talvik status`, because starting it for each poll would take half a core."""
        if self.origin:
            with (contextlib.suppress(OSError, http.client.HTTPException),
                  OPENER.open(self.origin + "/v1/status?nodes=all", timeout=0.3) as response):
                if "Talvik-Unconfirmed-Epoch" not in response.headers:
                    return json.load(response)
        status = self.cluster.get_status()
        self.origin = status and get_active_origin(status)
        return status

    def wait_for_status(self, predicate):
        def record_alarms(status):
            if status["state"] == "running":
                self.alarms += status["alarms"]
            return predicate(status)
        return self.cluster.wait_for_status(record_alarms, self.get_status)

    def wait_for_dead_time(self, seconds=1.5):
        self.wait_for_status(
            lambda status: sum(part["duration_s"] for part in status["dead_times"]) > seconds)


def overload_and_pause(observer):
    observer.wait_for_dead_time()
    observer.cluster.control("pause")


def read_load_and_pause(observer):
    observer.wait_for_status(
        lambda status: status["thread_busy_percent"] > 50 and status["queue_delay_s"] > 0.005
        and status["trigger"]["queue_delay_s"] > 0)
    metrics = request_from_active_manager(observer.cluster, "/metrics")
    for name in ("thread_busy_ratio", "queue_delay_seconds"):
        for node in ("manager:0", "trigger:0"):
            assert f'talvik_{name}{{node="{node}"}}' in metrics
    overload_and_pause(observer)


def hang_selection(observer):
    switch = observer.cluster.directory / "hang"
    switch.touch()
    observer.wait_for_dead_time(3)
    switch.unlink()


def drain_all_filters(observer):
    observer.cluster.control("drain", "0-1")
    observer.wait_for_dead_time()
    observer.cluster.control("undrain", "0-1")


def resync_repeatedly(observer):
    for count in range(1, 6):
        observer.cluster.control("resync")
        observer.wait_for_status(lambda status: status["resyncs"] == count)
        observer.cluster.wait_for_events(50)


def mask_until_repaired(observer):
    cluster = observer.cluster
    observer.wait_for_dead_time()
    cluster.control("mask", 2)
    observer.wait_for_status(lambda status: status["run_time_s"] > 8)
    wait_until(lambda: cluster.control("unmask", 2, check=False).returncode == 0)
    cluster.wait_for_events(500)


def mask_paused_readout(observer):
    cluster = observer.cluster
    cluster.signal_node("readout:2", signal.SIGSTOP)
    observer.wait_for_dead_time()
    cluster.control("mask", 2)
    cluster.wait_for_events()
    cluster.signal_node("readout:2", signal.SIGCONT)
    wait_until(lambda: cluster.control("unmask", 2, check=False).returncode == 0)
    cluster.wait_for_events(500)


ROWS = {
    "busy_hardware": Row("hardware", emulator_options=["--busy", 1, 3],
                         inject=Observer.wait_for_dead_time, alarm="trigger_device_error"),
    "resync_of_generator": Row("resync", inject=resync_repeatedly),
    "resync_of_hardware": Row("resync", inject=resync_repeatedly, emulator_options=[]),
    "paused_trigger": Row("trigger", "trigger:0", create_faults("pause", "trigger"),
                          emulator_options=[]),
    "restarted_trigger": Row("trigger", "trigger:0", create_faults("restart", "trigger"),
                             alarm="trigger_unreachable"),
    "isolated_trigger": Row(None, "trigger:0", create_faults("partition", "trigger")),
    "full_trigger_disk": Row("trigger_disk", "trigger:0", create_faults("full_disk", "trigger"),
                             alarm="trigger_disk_unwritable"),
    "paused_only_manager": Row("manager", "leader", create_faults("pause", "manager", length="4s")),
    "saturated_manager": Row("manager_cpu", "manager:0", inject=read_load_and_pause, settings={
        "trigger.rate": "20kHz", "manager.block_events": 1, "readout.buffer_size": "1MB",
        "node": [{"target": "manager", "speed": 0.05}]}),
    "paused_active_manager": Row(None, "leader",
                                 create_faults("pause", "manager:leader", length="8s"), REPLICATED),
    "isolated_active_manager": Row(
        None, "leader", create_faults("partition", "manager:leader", length="5s"), REPLICATED),
    "restarted_managers": Row("manager", r"(manager|etcd):\d",
                              create_faults("restart", "manager", "etcd"), REPLICATED),
    "control_power_loss": Row("trigger", r"(trigger|manager|etcd):\d",
                              create_faults("restart", "trigger", "manager", "etcd"), REPLICATED,
                              emulator_options=[]),
    "etcd_without_majority": Row("etcd", "etcd:[12]", create_faults("pause", "etcd:1-2"),
                                 {"cluster.etcd_members": 3}),
    "paused_readout": Row("readout", "readout:2", create_faults("pause", "readout:2")),
    "restarted_readout": Row("readout", "readout:2", create_faults("restart", "readout:2"),
                             alarm="readout_unreachable"),
    "readout_cut_from_filters": Row("readout", "readout:2",
                                    create_faults("partition", "readout:2", peers=["filter"])),
    "masked_and_repaired_readout": Row(
        "readout_lag", "readout:2",
        create_faults("delay_fragments", "readout:2", delay="3s", length="3s"),
        {"cluster.filters": 8}, inject=mask_until_repaired),
    "paused_and_masked_readout": Row("readout", "readout:2", settings={"cluster.filters": 8},
                                     inject=mask_paused_readout),
    "late_fragments": Row("readout_lag", "readout:2",
                          create_faults("delay_fragments", "readout:2", delay="1s"),
                          alarm="readout_lag"),
    "late_responses": Row("readout_lag", "readout:2",
                          create_faults("delay_responses", "readout:2", delay="300ms", length="3s"),
                          {"readout.buffer_size": "60kB"}, alarm="readout_lag"),
    # A buffer that this delay fills would also be too small for a loaded host.
    "slightly_late_responses": Row(
        None, "readout:2",
        create_faults("delay_responses", "readout:2", delay="150ms", length="5s"),
        alarm="readout_lag"),
    "corrupt_fragments": Row("missing_fragments", "readout:2",
                             create_faults("corrupt_fragments", "readout:2", length="3s"),
                             {"storage.max_write_rate": "400kB/s"}, alarm="fragments_missing"),
    # A source that delivers no fragment at all cannot be told from a late one until it is down.
    "silent_source": Row("readout_lag", "readout:2",
                         create_faults("drop_fragments", "readout:2", length="3s"),
                         {"manager.source_timeout": "8s"}, alarm="readout_lag"),
    "desynchronized_source": Row(None, "readout:2",
                                 create_faults("misnumber_fragments", "readout:2", length="3s")),
    **{action: Row("missing_fragments", "readout:2",
                   create_faults(action, "readout:2", length="3s", fraction=0.7),
                   {"storage.max_write_rate": "250kB/s"}, alarm="fragments_missing")
       for action in ("drop_fragments", "misnumber_fragments")},
    **{action: Row(None, "readout:2", create_faults(action, "readout:2"))
       for action in ("duplicate_fragments", "reorder_fragments")},
    "throttled_readout": Row(None, "readout:2",
                             create_faults("throttle", "readout:2", rate="500kbit")),
    "nearly_blocked_readout": Row("readout", "readout:2",
                                  create_faults("throttle", "readout:2", rate="50kbit")),
    "throttled_filter": Row(None, "filter:1",
                            create_faults("throttle", "filter:1", rate="500kbit")),
    "throttled_storage": Row("storage", "storage:1",
                             create_faults("throttle", "storage:1", rate="1Mbit", length="3s"),
                             {"selection.accept_fraction": 1}),
    "trigger_io_error": Row("trigger_disk", "trigger:0", create_faults("io_error", "trigger"),
                            alarm="trigger_disk_unwritable"),
    "storage_io_error": Row("storage", "storage:1", create_faults("io_error", "storage:1"),
                            KEEP_ALL, alarm="disk_unwritable"),
    "clock_steps": Row(None, faults=[
        *create_faults("clock_step", "trigger", "readout:2", "storage:1", step="1h"),
        *create_faults("clock_step", "manager", "filter:1", step="-1h")]),
    "small_buffer": Row("readout_buffer", "readout:2", inject=overload_and_pause, settings={
        "trigger.rate": "2kHz", "node": [{"target": "readout:2", "buffer_size": "20kB"}]}),
    "too_few_slots": Row("slots", settings=SLOW_SELECTION, inject=overload_and_pause),
    "hanging_selection": Row("selection", "filter:[01]", settings=SWITCHED, inject=hang_selection),
    "paused_filter": Row(None, "filter:1", create_faults("pause", "filter:1")),
    "filter_cut_from_readout": Row(None, "filter:1",
                                   create_faults("partition", "filter:1", peers=["readout:2"])),
    "drained_filters": Row("filter", inject=drain_all_filters, alarm="no_filter"),
    "overloaded_storage": Row("storage", inject=overload_and_pause, settings={
        "storage.max_write_rate": "500kB/s", "selection.accept_fraction": 1}),
    "slow_storage_disk": Row("storage", "storage:1",
                             create_faults("slow_sync", "storage:1", delay="2s")),
    "full_storage_disk": Row("storage", "storage:1", create_faults("full_disk", "storage:1"),
                             alarm="disk_unwritable"),
    "paused_storage": Row("storage", "storage:1", create_faults("pause", "storage:1"), KEEP_ALL),
}


def list_healthy_nodes(text, expected_nodes):
    return [node for node in re.findall(r"[a-z]+:\d+", text)
            if not re.fullmatch(expected_nodes, node)]


def discount_host_stalls(row, report, alarms, stall_seconds_by_symptoms):
    """Returns the dead time that the measured stalls explain, and the alarms that they do not."""
    host_seconds = 0
    for (reasons, messages), stall_seconds in stall_seconds_by_symptoms.items():
        host_seconds += min(stall_seconds, sum(
            seconds for reason, seconds in report["dead_time_by_reason"].items()
            if reason != row.reason and re.fullmatch(reasons, reason)))
        if stall_seconds > FAULT_SECONDS:
            alarms = [alarm for alarm in alarms
                      if alarm["code"] != "stall" or not re.search(messages, alarm["message"])]
    return host_seconds, alarms


def check_dead_time(row, expected_nodes, report, host_seconds):
    causes = report["dead_time_by_cause"]
    total = max(sum(causes.values()) - host_seconds, 0 if row.reason else FAULT_SECONDS)
    healthy_seconds = sum(seconds for cause, seconds in causes.items()
                          if list_healthy_nodes(cause, expected_nodes))
    assert healthy_seconds - host_seconds < MAX_HEALTHY_SHARE * total, causes
    if not row.reason:
        return
    assert sum(seconds for cause, seconds in causes.items()
               if re.fullmatch(expected_nodes or row.reason, cause)) > total / 2, causes
    assert report["dead_time_by_reason"].get(row.reason, 0) > total / 2


def check_alarms(row, expected_nodes, alarms):
    if row.reason == "hardware":
        expected_nodes = "trigger:0"  # It reports the faults of its hardware.
    for alarm in alarms:
        if alarm["code"] not in LOAD_ALARMS + HOST_ALARMS:
            assert not list_healthy_nodes(alarm["node"] or "", expected_nodes), alarm
        assert alarm["code"] != "no_filter" or row.alarm == "no_filter"
    assert row.alarm in [None] + [alarm["code"] for alarm in alarms]


def observe_run(cluster, row, settings):
    """Returns the report, and the alarms that the status showed before all of them cleared."""
    # A replaced manager needs a moment to hand its notices to its successor.
    end_time = sum(float(fault["for"].rstrip("s")) for fault in row.faults[:1]) + (
        3 if row.reason else 5)
    if any(fault["action"] in ("partition", "throttle") for fault in row.faults):
        # No client reaches the private network, so the log must show that the alarms clear.
        report = cluster.run({**settings, "trigger.duration": f"{end_time + 6}s"}, row.faults)
        kinds = {entry["code"]: entry["kind"] for entry in read_log(cluster)
                 if entry["kind"] in ("alarm", "cleared")
                 and entry["code"] not in LOAD_ALARMS + HOST_ALARMS}
        assert "alarm" not in kinds.values(), kinds
        return report, []
    launcher = cluster.start_run(settings, row.faults)
    observer = Observer(cluster)
    cluster.wait_for_status(lambda status: count_decided(status) > 100 and all(
        storage["published_sequence"] for storage in status["storage_nodes"]))
    if row.inject:
        row.inject(observer)
    else:
        observer.wait_for_status(lambda status: status["run_time_s"] > end_time)
    observer.wait_for_status(
        lambda status: status["recent"] and status["diagnosis"]["code"] != "busy"
        and all(alarm["code"] in HOST_ALARMS for alarm in status["alarms"]))
    return stop_run(cluster, launcher), observer.alarms


def read_log(cluster):
    """Leaves out the alarms that a node raises by starting late, if they precede the run."""
    log = json.loads(cluster.call("log", "--json", "--data", cluster.data_directory).stdout)
    start = [entry["kind"] for entry in log].index("command")
    return [entry for entry in log[:start]
            if not re.fullmatch(STARTUP_ALARMS, entry["code"])] + log[start:]


@pytest.mark.parametrize("name", ROWS)
@pytest.mark.needs_idle_host
def test_fault_is_charged_to_its_cause(cluster, request, name):
    row = ROWS[name]
    settings = {**SETTINGS, **row.settings}
    if row.emulator_options is not None:
        settings |= request.getfixturevalue("detector").start(*row.emulator_options)
    cluster.environment["TALVIK_TEST_SWITCHES"] = str(cluster.directory)
    with probe_processor() as processor, probe_disk(cluster.directory / "probe") as disk:
        report, alarms = observe_run(cluster, row, settings)
    print(report["dead_time_by_cause"], report["dead_time_by_reason"],
          f"host stalls: processor={processor.stall_seconds:.1f}s disk={disk.stall_seconds:.1f}s")
    alarms += [entry for entry in read_log(cluster) if entry["kind"] == "alarm"]
    host_seconds, alarms = discount_host_stalls(row, report, alarms, {
        PROCESSOR_SYMPTOMS: processor.stall_seconds, DISK_SYMPTOMS: disk.stall_seconds})
    expected_nodes = row.expected_nodes
    if expected_nodes == "leader":
        expected_nodes = report["faults"][0]["nodes"][0]
    check_alarms(row, expected_nodes, alarms)
    check_dead_time(row, expected_nodes, report, host_seconds)
