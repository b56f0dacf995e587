"""Features that a round adds to its fault schedule, as in the profile "signals+hardware+tail".

Each function changes the settings before the cluster starts, and may register a background task,
which runs until `state.finish_event` is set.
"""

import contextlib
import json
import shutil
import signal
import subprocess
import time

from client import send_request
from cluster import BINARY, format_value
from histograms import enable_histograms
from playback import enable_playback
from restarts import enable_restarts
from streams import enable_streams
from tokens import enable_tokens
from workload import PATHS, RATE_HZ


def enable_hardware(state):
    """Trigger hardware in a separate process, with resyncs, and mostly with its own front ends."""
    records_directory = state.directory / "records"
    command = [state.library_directory / "hardware", records_directory, str(10**9 // RATE_HZ)]
    command.append(str(state.seed * ("uneven" in state.features)))
    hardware = state.hardware = state.start_process(command)
    while not (records_directory / "device.socket").exists():
        if hardware.poll() is not None:
            raise RuntimeError(f"the hardware process exited with status {hardware.returncode}")
        time.sleep(0.01)
    library_path = str(state.library_directory / "hardware_plugins.so")
    state.settings.update({"trigger.plugin": library_path, "trigger.parameters": state.parameters})
    for key in ("arrivals", "burst", "modulation_depth", "modulation_period"):
        state.settings.pop(f"trigger.{key}", None)
    has_front_ends = state.random.random() < 0.75
    if state.has_front_ends is not None:
        has_front_ends = state.has_front_ends
    if has_front_ends:
        state.settings["fragments.plugin"] = library_path
        state.parameters.setdefault("consumes_records", state.random.randrange(2))

    def desynchronize_and_resync():
        while not state.finish_event.wait(state.random.uniform(2, 6)):
            if has_front_ends:
                state.record_fault("desynchronize", "readout:3")
                hardware.send_signal(signal.SIGUSR1)
            time.sleep(state.random.uniform(0, 0.3))
            state.client.send_command("resync", timeout=3)

    if state.schedule not in ("clean", "idle", "outages"):
        state.background_tasks.append(desynchronize_and_resync)


def enable_tail(state):
    """One event in 100 takes 100 to 800 ms, and filters are suspended beyond the hedge timeout."""
    state.parameters.update(sleep_us=2000, tail_modulus=100, tail_us=800_000, redraw=1)
    state.settings["selection.slots"] = state.random.choice([4, 8])
    state.settings["selection.timeout"] = "3s"
    state.settings["manager.block_events"] = state.random.choice([0, 0, 16, 48])
    state.settings["readout.buffer_time"] = state.random.choice(["500ms", "1s", "2s"])

    def suspend_filters():
        while not state.finish_event.wait(state.random.uniform(0.3, 1.2)):
            duration_s = state.random.choice([0.08, 0.1, 0.12, 0.2, 0.4])
            state.pause_node(state.draw_node("filter"), lambda: time.sleep(duration_s))

    state.background_tasks.append(suspend_filters)


def enable_prescales(state):
    """Changes prescales about once a second, and sometimes configures the next run's menu."""
    state.parameters["path_modulus"] = 20

    def change_menu():
        while not state.finish_event.wait(state.random.uniform(0.1, 1.5)):
            names = state.random.sample(list(PATHS)[1:], state.random.randint(1, 3))
            values = {name: state.random.choice([0, 0, 1, 1, 2.5]) for name in names}
            if state.random.random() < 0.85:
                text = " ".join(f"{name}={value}" for name, value in values.items())
                state.client.send_command("prescale", timeout=3, prescales=text)
                continue
            menu = {
                key: state.settings[f"selection.{key}"]
                for key in ("plugin", "parameters", "stream")
            }
            menu["path"] = [
                path | {"prescale": values.get(path["name"], 1)}
                for path in state.settings["selection.path"]
            ]
            text = "[selection]\n" + "".join(
                f"{key} = {format_value(value)}\n" for key, value in menu.items()
            )
            state.client.send_command("configure", timeout=3, menu=text)

    state.background_tasks.append(change_menu)


def sample_destination(state):
    """Records how many blocks the API reports as pruned, and then which blocks have all their
    files."""
    run = state.client.latest_status["run"]
    code, summary, _ = send_request(
        state.client.addresses[state.client.leader], f"/v1/runs/{run}/summary"
    )
    sample = {"run": run, "pruned_blocks": summary["pruned_blocks"] if code == 200 else 0}
    sample.update(complete_blocks=[], partial_blocks=[])
    run_directory = state.directory / f"tier0/run-{run:06}"
    for path in run_directory.glob("blocks/block-*.json"):
        manifest, is_complete = json.loads(path.read_text()), False
        with contextlib.suppress(FileNotFoundError):
            files = manifest["files"]
            is_complete = all(
                (run_directory / file["path"]).stat().st_size == file["size"] for file in files
            )
        sample["complete_blocks" if is_complete else "partial_blocks"].append(
            manifest["luminosity_block"]
        )
    state.destination_samples.append(sample)


def enable_transfer(state):
    """One or two instances of `talvik transfer --follow --prune` are suspended and killed."""
    state.settings.update(
        {"storage.segment_max_age": "500ms", "storage.segment_idle_time": "300ms"}
    )
    arguments = ["transfer", state.directory / "tier0", "--allow-lost-trigger-record"]
    cluster_arguments = [
        "--config",
        state.directory / "data/cluster.toml",
        "--prune",
        "--redundant",
    ]
    cluster_arguments += ["--retire"] * state.random.randrange(2)
    command = [BINARY, "format", "--destination", state.directory / "tier0"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def restart_transfer():
        while not state.finish_event.is_set():
            with open(state.directory / "transfer.log", "a") as log:
                command = [BINARY, *arguments, *cluster_arguments, "--follow"]
                process = state.start_process(command, stdout=log, stderr=log)
            state.finish_event.wait(
                state.random.choice([0.15, 0.4, 3]) * state.random.uniform(0.2, 1)
            )
            if state.random.random() < 0.25:
                state.record_fault("pause", "transfer")
                process.send_signal(signal.SIGSTOP)
                state.finish_event.wait(state.random.uniform(0.5, 3))
                process.send_signal(signal.SIGCONT)
                time.sleep(state.random.uniform(0, 0.2))
            state.record_fault("kill", "transfer")
            process.kill()
            process.wait()
            sample_destination(state)
            state.finish_event.wait(state.random.choice([0, 0, 1.5]))

    def complete_transfer():
        is_running = state.cluster.is_running()
        source_arguments = (
            cluster_arguments if is_running else ["--data", state.cluster.data_directory]
        )
        result = state.cluster.run_tool(*arguments, *source_arguments)
        state.final_transfer = {
            "code": result.returncode,
            "output": (result.stdout + result.stderr)[-600:],
        }
        if is_running:
            time.sleep(1)
            state.wait_until_settled()

    state.background_tasks += [restart_transfer] * state.random.randint(1, 2)
    state.final_tasks.append(complete_transfer)


def enable_membership(state):
    """Adds a filter and a storage node, and retires one of each. It needs a `talvik up`
    schedule."""
    retired_filter, retired_storage = state.draw_node("filter"), state.draw_node("storage")
    changes = [
        {"cluster.filters": state.node_counts["filter"] + 1},
        {"cluster.storage_nodes": state.node_counts["storage"] + 1},
        {"cluster.retired": [retired_filter]},
        {"cluster.retired": [retired_filter, retired_storage]},
    ]

    def change_members():
        settings = dict(state.settings)
        for change in changes:
            time.sleep(state.random.uniform(0.5, 3))
            settings |= change
            arguments = [
                "reload",
                state.cluster.write_scenario(settings),
                "--data",
                state.cluster.data_directory,
            ]
            request_ns = time.monotonic_ns()
            deadline = time.monotonic() + 45
            while (
                result := state.cluster.run_tool(*arguments, "--timeout", "20s")
            ).returncode != 0:
                if time.monotonic() > deadline:
                    state.stalls.append(
                        f"reload with {change} failed for 45 s: {result.stderr[-300:]}"
                    )
                    return
                time.sleep(0.3)
            state.record_fault("reload", "launcher")["request_ns"] = request_ns
            state.retired_nodes = settings.get("cluster.retired", [])
        # docs/guides/deployment.md: the disk is not needed once the reload has returned.
        shutil.rmtree(state.cluster.data_directory / retired_storage.replace(":", "-"))

    state.background_tasks.append(change_members)


def enable_uneven(state):
    """Poisson arrivals with bursts and a modulation. With trigger hardware, see hardware.c."""
    if "hardware" in state.features:
        return
    state.settings.update({"trigger.arrivals": "poisson", "trigger.modulation_depth": 0.9})
    state.settings["trigger.modulation_period"] = state.random.choice(["300ms", "1700ms", "5s"])
    state.settings["trigger.burst"] = [
        {"rate": 4 * RATE_HZ, "for": "150ms", "at": "700ms", "every": "2300ms"}
    ]


def enable_lowest_filters(state):
    state.node_counts["filter"] = state.settings["cluster.filters"] = 5
    state.targets_lowest_filters = True


def enable_optional(state):
    """Sources 0 to 2 are not required, so the manager masks and unmasks them by itself."""
    group = {"name": "optional", "sources": "0-2", "required": False, "max_masked": 2}
    state.settings["fragments.group"] = [group]


def enable_options(state):
    """Draws documented settings other than the defaults."""
    choices = {
        "trigger.lookahead": ["0s", "20ms", "100ms"],
        "trigger.tick": ["2ms", "20ms", "100ms"],
        "trigger.busy_delay": ["0s", "30ms"],
        "manager.commit_interval": ["1ms", "10ms", "60ms"],
        "manager.block_events": [0, 1, 7, 200],
        "manager.flush_timeout": ["1ms", "20ms", "200ms"],
        "manager.hedge_timeout": ["20ms", "90ms"],
        "readout.coalescing_interval": ["0s", "5ms"],
        "filter.coalescing_interval": ["0s", "5ms"],
        "pull.max_datagram_response": ["0B", "3kB", "64kB"],
        "filter.shaping": [True, True, False],
        "readout.zero_copy": [True, False],
        "tcp.manager_io_threads": [0, 2],
        "storage.max_write_rate": ["3MB/s", "100MB/s"],
        "storage.preallocate": [True, False],
        "storage.direct_io": [True, False],
        "cluster.managers": [1, 2, 3],
        "filter.memory": ["1MiB", "64MiB"],
    }
    state.settings.update({key: state.random.choice(values) for key, values in choices.items()})
    state.node_counts["manager"] = state.settings["cluster.managers"]
    if "hardware" in state.features:
        del state.settings["trigger.lookahead"]


def enable_overload(state):
    """The selection's capacity is 70% to 130% of the offered rate."""
    slot_count = state.node_counts["filter"] * state.settings["selection.slots"]
    state.parameters["sleep_us"] = int(1e6 * slot_count / RATE_HZ / state.random.uniform(0.7, 1.3))


def enable_backlog(state):
    """The selection's capacity is a fifth of the offered rate, so events wait beyond every
    timeout."""
    slot_count = state.node_counts["filter"] * state.settings["selection.slots"]
    state.parameters["sleep_us"] = int(5e6 * slot_count / RATE_HZ)


def enable_pools(state):
    """A selection of 40 or 80 ms at 0.7 of the slots, so that the filters pool their slots."""
    selection_time_s, rack_count = state.random.choice([(0.04, 1), (0.08, 1), (0.08, 2)])
    filter_count = state.node_counts["filter"] = state.settings["cluster.filters"] = 8
    state.parameters.update(sleep_us=int(1e6 * selection_time_s), redraw=1)
    state.settings["cluster.racks"] = rack_count
    state.settings["selection.slots"] = round(RATE_HZ * selection_time_s / 0.7 / filter_count)
    guest_counts = state.tool_results["guest_counts"] = []

    def sample_guest_events():
        while not state.finish_event.wait(0.5):
            address = state.client.addresses[state.client.leader]
            code, status, _ = send_request(address, "/v1/status?nodes=all")
            if code == 200:
                guest_counts.append(sum(report["guest_events"] for report in status["filters"]))

    state.background_tasks.append(sample_guest_events)


def enable_short_blocks(state):
    """Luminosity blocks are shorter than the generator's lookahead, and than most faults."""
    state.settings["trigger.luminosity_block"] = "100ms"
    if "hardware" not in state.features:
        state.settings["trigger.lookahead"] = "400ms"


FEATURES = {
    "short_blocks": enable_short_blocks,
    "backlog": enable_backlog,
    "pools": enable_pools,
    "options": enable_options,
    "overload": enable_overload,
    "slow": lambda state: None,  # check_promises.py sets the rate.
    "fast": lambda state: state.parameters.update(sleep_us=0, accept_modulus=40, path_modulus=200),
    "uneven": enable_uneven,
    "lowest_filters": enable_lowest_filters,
    "optional": enable_optional,
    "membership": enable_membership,
    "hardware": enable_hardware,
    "tail": enable_tail,
    "prescales": enable_prescales,
    "transfer": enable_transfer,
    "streams": enable_streams,
    "histograms": enable_histograms,
    "restarts": enable_restarts,
    "upgrade": enable_restarts,
    "tokens": enable_tokens,
    "playback": enable_playback,
}
