"""Each kind of failure, under load. Every run must pass the audit."""

import json
import shutil
import signal

import pytest

from harness import count_decided, create_fault, wait_until

FAULT_RUN = {"trigger.duration": "2s"}
LONG_RUN = {"trigger.duration": "1h"}
SPARE_STORAGE = {"cluster.storage_nodes": 3}


def run_without_loss(cluster, faults, settings=None):
    report = cluster.run({**FAULT_RUN, **(settings or {})}, faults)
    assert len(report["faults"]) >= len(faults)
    assert report["incomplete"] == 0 and report["accepted"] > 0
    return report


def stop_run(cluster, launcher, crash_count=0):
    launcher.terminate()
    return cluster.finish_run(launcher, crash_count)


def list_incomplete_events(cluster, source):
    rows = [row for row in cluster.read_outcomes() if row["outcome"] == "incomplete"]
    assert all(row["missing_sources"] == str(source) for row in rows)
    return [int(row["event"]) for row in rows]


def test_rebuild_events_of_killed_filter(cluster):
    # A block starts every 500 ms and takes 1 s, so some filter always holds 500 undecided events.
    report = run_without_loss(cluster, [create_fault("kill", "filter:busiest", at="1s")], {
        "trigger.rate": "2kHz", "cluster.filters": 3, "manager.block_events": 1000,
        "manager.flush_timeout": "1s", "selection.extra_time": "1ms",
        "selection.extra_time_distribution": "fixed", "selection.extra_time_mode": "sleep"})
    assert report["reassigned"] >= 200


@pytest.mark.parametrize("action", ["pause", "partition"])
def test_ignore_old_work_of_returning_filter(cluster, action):
    report = run_without_loss(
        cluster, [create_fault(action, "filter:busiest", length="1s")],
        {"selection.accept_fraction": 0.5, "selection.extra_time": "3ms",
         "selection.extra_time_mode": "sleep"})
    assert report["reassigned"] > 0


def test_balance_while_filters_are_lost_join_and_drain(cluster):
    report = run_without_loss(cluster, [
        create_fault("kill", "filter:0-1"),
        create_fault("join", "filter:10-11", at="800ms"),
        create_fault("drain", "filter:2-9", at="1s"),
    ], {"cluster.filters": 12})
    assert report["faults"][0]["nodes"] == ["filter:0", "filter:1"]


@pytest.mark.parametrize("role", ["manager", "etcd"])
@pytest.mark.parametrize("action, keys", [
    ("kill", {}), ("pause", {}), ("partition", {}), ("partition", {"one_way": True})],
    ids=["kill", "pause", "partition", "one_way"])
def test_survive_loss_of_leader(cluster, role, action, keys):
    run_without_loss(cluster, [create_fault(action, f"{role}:leader", length="800ms", **keys)])


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_keep_outcomes_when_etcd_member_loses_data(cluster, disk):
    run_without_loss(cluster, [create_fault("restart", "etcd:leader", at="1s", disk=disk)])


def test_keep_outcomes_when_lagging_and_old_etcd_members_form_majority(cluster):
    run_without_loss(cluster, [
        create_fault("pause", "etcd:1", at="600ms", length="1s"),
        create_fault("kill", "etcd:0", at="1500ms", length="1500ms"),
        create_fault("restart", "etcd:2", at="1500ms", disk="old"),
    ], {"trigger.duration": "3500ms"})


def test_raise_busy_without_etcd_quorum(cluster):
    report = run_without_loss(cluster, [create_fault("kill", "etcd:0-1", length="1s")],
                              {"readout.buffer_size": "100kB"})
    assert report["vetoed"] > 0


def test_account_for_every_trigger_when_all_nodes_restart(cluster):
    report = cluster.run(FAULT_RUN, [create_fault("restart", "rack:0", at="1s")])
    assert len(report["faults"][0]["nodes"]) == report["process_count"]
    assert len(cluster.read_outcomes()) == report["triggered"] > 0


@pytest.mark.parametrize("action, keys", [
    ("kill", {}), ("slow_sync", {"delay": "500ms"}), ("full_disk", {}), ("io_error", {}),
    ("restart", {"disk": "old"}), ("restart", {"disk": "empty"})],
    ids=["kill", "slow", "full", "io_error", "old", "empty"])
def test_keep_two_copies_when_storage_node_fails(cluster, action, keys):
    run_without_loss(cluster, [create_fault(action, "storage:1", at="1s", **keys)], SPARE_STORAGE)


def test_restore_copies_of_dead_storage_node_elsewhere(cluster):
    launcher = cluster.start_run(
        {**LONG_RUN, **SPARE_STORAGE, "storage.timeout": "1s", "restart.policy": "never"})
    cluster.wait_for_events(300)
    cluster.signal_node("storage:1", signal.SIGKILL)
    cluster.wait_for_events()
    cluster.wait_for_status(lambda status: not status["storage_nodes"][1]["up"])
    stop_run(cluster, launcher, crash_count=1)
    copies = {row["storage_nodes"] for row in cluster.read_outcomes()} - {""}
    assert copies and copies <= {"0 2", "2 0"}


def test_repair_corrupt_event_file(cluster):
    cluster.run()
    path = max(cluster.data_directory.glob("storage-0/events/**/*.*"),
               key=lambda path: path.stat().st_size)
    data = bytearray(path.read_bytes())
    data[4096 + 200] ^= 1  # In the first batch.
    path.write_bytes(data)
    assert cluster.call("audit", cluster.data_directory, check=False).returncode == 1
    cluster.up()
    wait_until(lambda: cluster.call("audit", cluster.data_directory, check=False).returncode == 0)
    cluster.down()
    cluster.audit()


def test_save_nothing_with_one_storage_node(cluster):
    launcher = cluster.start_run(
        {**LONG_RUN, "selection.accept_fraction": 1, "readout.buffer_size": "100kB"})
    cluster.wait_for_events()
    cluster.signal_node("storage:1", signal.SIGSTOP)
    blocked = cluster.wait_for_status(
        lambda status: (status["busy_cause"] or "").startswith("storage")
        and status["oldest_event_age_s"] > 1)
    later = cluster.wait_for_status(lambda status: status["vetoed"] > blocked["vetoed"] + 100)
    assert later["accepted"] == blocked["accepted"]
    cluster.signal_node("storage:1", signal.SIGCONT)
    cluster.wait_for_events()
    assert stop_run(cluster, launcher)["incomplete"] == 0


@pytest.mark.parametrize("action, keys", [
    ("pause", {}), ("partition", {}), ("partition", {"peers": ["filter:0"]})],
    ids=["pause", "partition", "one_filter"])
def test_wait_for_unreachable_readout(cluster, action, keys):
    run_without_loss(cluster, [create_fault(action, "readout:1", length="1s", **keys)])


def test_list_restarted_readout_as_missing_until_it_rejoins(cluster):
    launcher = cluster.start_run({**LONG_RUN, "restart.delay": "300ms"})
    before = cluster.wait_for_events()
    cluster.kill_readout_with_buffer("readout:2")
    cluster.wait_for_status(lambda status: status["incomplete"] > 0)
    rejoined = cluster.wait_for_events(500)
    cluster.wait_for_status(lambda status: status["decided_below"] > rejoined["triggered"] + 100)
    report = stop_run(cluster, launcher, crash_count=1)
    events = list_incomplete_events(cluster, source=2)
    assert before["decided_below"] <= events[0] and events[-1] < rejoined["triggered"]
    assert report["missing_sources"] == {"2": len(events)}


def test_store_events_without_dead_readout_after_source_timeout(cluster):
    report = cluster.run({"trigger.duration": "4s", "manager.source_timeout": "2s"},
                         [create_fault("kill", "readout:2")])
    assert len(list_incomplete_events(cluster, source=2)) == report["incomplete"] > 0


def test_mask_and_unmask_from_recorded_events(cluster):
    launcher = cluster.start_run({**LONG_RUN, "selection.accept_fraction": 1})
    before_mask = cluster.wait_for_events()
    cluster.control("mask", "readout:3")
    cluster.wait_for_status(lambda status: status["incomplete"] >= 100)
    cluster.control("unmask", "readout:3")
    after_unmask = cluster.wait_for_events()
    cluster.wait_for_status(lambda status: status["decided_below"] > after_unmask["triggered"])
    stop_run(cluster, launcher)
    events = list_incomplete_events(cluster, source=3)
    assert events == list(range(events[0], events[-1] + 1))
    assert before_mask["decided_below"] <= events[0] and events[-1] < after_unmask["triggered"]


def test_pass_trigger_time_of_event_without_fragments(cluster):
    """The audit recomputes the selection's failures, which depend on the trigger time."""
    launcher = cluster.start_run({**LONG_RUN, "cluster.readouts": 2, "cluster.filters": 2,
                                  "readout.buffer_size": "100MB", "selection.throw_fraction": 0.3})
    cluster.wait_for_events()
    cluster.control("drain", "0-1")
    drained = cluster.wait_for_status(lambda status: status["in_flight"] > 0)
    cluster.wait_for_status(lambda status: status["triggered"] >= drained["triggered"] + 400)
    # Without --from-event, the mask begins after the fragments that the readouts hold.
    cluster.control("mask", "0-1", "--from-event", drained["triggered"] + 100)
    cluster.control("undrain", "0-1")
    cluster.wait_for_status(lambda status: status["masked_rejected"] >= 50)
    stop_run(cluster, launcher)


def test_confine_fragment_faults_to_affected_events(cluster):
    actions = ["drop", "corrupt", "misnumber", "duplicate", "reorder"]
    report = cluster.run({"cluster.readouts": 6, "readout.gap_timeout": "1s"}, [
        create_fault(f"{action}_fragments", f"readout:{index}", "200ms", "500ms", fraction=0.1)
        for index, action in enumerate(actions)])
    assert set(report["missing_sources"]) == {"0", "1", "2"}
    assert report["incomplete"] < report["triggered"] / 3


def test_store_event_on_which_selection_fails(cluster):
    cluster.run({"selection.timeout": "1s", "selection.throw_events": [10],
                 "selection.crash_events": [20], "selection.hang_events": [30]})
    flagged = [row for row in cluster.read_outcomes() if "selection_error" in row["flags"]]
    assert [(row["event"], row["outcome"]) for row in flagged] == [
        ("10", "accepted"), ("20", "accepted"), ("30", "accepted")]


def test_count_trigger_outage_as_dead_time(cluster):
    report = run_without_loss(cluster, [create_fault("restart", "trigger", length="500ms")])
    assert sum(report["dead_time_by_cause"].values()) >= 0.45
    events = [int(row["event"]) for row in cluster.read_outcomes()]
    assert events == list(range(report["triggered"]))


def test_keep_exact_count_after_loss_of_trigger_disk(cluster):
    cluster.up()
    cluster.control("start")
    decided_count = count_decided(cluster.wait_for_events(300))
    assert not cluster.close()  # Kills every node.
    shutil.rmtree(cluster.data_directory / "trigger-0")
    cluster.run()
    report = json.loads(cluster.call("audit", cluster.data_directory, "--run", 1, "--json",
                                     "--allow-lost-trigger-record").stdout)
    [restart] = report["runs"][0]["trigger_restarts"]
    assert restart["record_lost"] and restart["known_end"] >= decided_count
    assert report["triggered"] == count_decided(report) == restart["known_end"]
    assert report["unconfirmed_triggers"] == 0
    assert not any("upper bound" in warning for warning in report["audit"]["warnings"])


def test_give_no_audit_warning_after_power_cut(cluster):
    cluster.up()
    cluster.control("start")
    triggered_count = cluster.wait_for_events(300)["triggered"]
    assert not cluster.close()  # Kills every node.
    cluster.run()
    report = json.loads(cluster.call("audit", cluster.data_directory, "--run", 1, "--json").stdout)
    assert report["audit"]["warnings"] == report["runs"][0]["trigger_restarts"] == []
    assert report["triggered"] == count_decided(report) >= triggered_count


def test_ignore_clock_steps(cluster):
    report = run_without_loss(cluster, [
        create_fault("clock_step", target, step=step) for target, step in [
            ("trigger", "-60s"), ("manager:leader", "60s"), ("readout:0", "60s"),
            ("filter:0", "-60s"), ("storage:0", "60s")]])
    assert report["duration_s"] == pytest.approx(2, abs=0.1)


def test_ignore_messages_of_previous_run(cluster):
    # The filter holds blocks of run 1 when it is paused, and resumes them in run 2.
    cluster.up({"selection.extra_time": "3ms", "selection.extra_time_mode": "sleep"})
    cluster.control("start")
    cluster.wait_for_events()
    cluster.signal_node("filter:0", signal.SIGSTOP)
    cluster.wait_for_events()
    cluster.control("stop")
    cluster.wait_for_status(lambda status: status["state"] == "stopped")
    cluster.control("start")
    cluster.wait_for_events()
    cluster.signal_node("filter:0", signal.SIGCONT)
    cluster.wait_for_events(300)
    cluster.down()
    cluster.audit()
    outcomes = cluster.read_outcomes(1) + cluster.read_outcomes(2)
    assert all(row["outcome"] != "incomplete" for row in outcomes)


def test_count_messages_of_previous_run(cluster):
    # The paused readout has messages of both runs waiting from the trigger and from the manager.
    # Whichever connection it reads first takes it to run 2, before the other's messages of run 1.
    cluster.up({"selection.accept_fraction": 1})
    cluster.control("start")
    cluster.control("mask", "readout:3")
    cluster.wait_for_events()
    assert cluster.get_status()["readouts"][3]["other_run_messages"] == 0
    cluster.signal_node("readout:3", signal.SIGSTOP)
    cluster.wait_for_events()
    cluster.control("stop")
    cluster.wait_for_status(lambda status: status["state"] == "stopped")
    cluster.control("start")
    cluster.wait_for_events()
    cluster.signal_node("readout:3", signal.SIGCONT)
    cluster.wait_for_status(lambda status: status["readouts"][3]["other_run_messages"] > 0)
    cluster.control("unmask", "readout:3")
    unmasked_from = cluster.wait_for_events()["triggered"]
    cluster.wait_for_status(lambda status: status["decided_below"] > unmasked_from + 100)
    cluster.down()
    cluster.audit()
    assert {row["outcome"] for row in cluster.read_outcomes(2)[unmasked_from:]} == {"accepted"}


def test_survive_faults_drawn_from_seed(cluster):
    run_without_loss(cluster, [
        create_fault(action, target, at="0s", length="200ms", every="600ms", random=True)
        for action, target in [("kill", "filter:any"), ("kill", "manager:any"),
                               ("kill", "storage:any"), ("pause", "readout:any"),
                               ("pause", "etcd:any")]
    ], {**SPARE_STORAGE, "trigger.duration": "4s"})
