"""`talvik ctl restart` of a readout that runs as `talvik node` (talvik-node@.service) discards its
buffer if the cluster file has an edit that changes the buffer's layout. The command reports
success, and its check of the installed program and the cluster file passes.

Trigger: plain use. The operator has prepared `readout.outage_time` = 60 s for the next service
restart (control: no edit). `buffer_time` does the same, and a crash does it too.
Expected: the restart keeps the buffer, or its check refuses the restart. Got: every buffered event
is stored as incomplete, and the readout logs nothing about it.
Cause: src/node/buffer_file.cpp truncates a buffer of another size to 0 before anything reads it,
and the check of RestartRequest::kCheck does not compare the new layout with the running one.
"""

from run_support import NO_RESTARTS, start_run, stop_run

SETTINGS = {**NO_RESTARTS, "trigger.duration": None, "trigger.rate": "100Hz",
            "selection.extra_time": "15ms", "selection.extra_time_mode": "sleep",
            "readout.outage_time": None}


def test_keep_buffer_across_planned_restart_after_edit(cluster, has_fault):
    cluster.up({**SETTINGS, "readout.outage_time": "30s"})
    config_path = cluster.directory / "readout.toml"
    text = cluster.config_path.read_text()
    config_path.write_text(text)
    cluster.kill_nodes("readout:1")
    cluster.start_node("readout:1", config_path)
    start_run(cluster)
    if has_fault:
        lines = [line.replace("30s", "60s") if "outage_time" in line else line
                 for line in text.splitlines(keepends=True)]
        assert "".join(lines) != text
        config_path.write_text("".join(lines))
    with cluster.pause_nodes("filter:0", "filter:1"):
        cluster.wait_for_status(lambda status: status["in_flight"] > 300)
    cluster.wait_for_events(10)
    cluster.control("restart", "readout:1", check=not has_fault)
    assert stop_run(cluster)["incomplete"] == 0
