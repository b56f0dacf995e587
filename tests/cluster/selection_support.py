"""What the tests of selections and menus share."""

import contextlib
import hashlib
import shutil
import subprocess

from harness import BINARY, REPOSITORY


def find_plugin(name):
    """A released build that TALVIK_BINARY names lacks the newer test plug-ins."""
    directories = [prefix / "lib/talvik/tests"
                   for prefix in (BINARY.parents[1], REPOSITORY / "build")]
    return next(directory / f"lib{name}.so" for directory in directories
                if (directory / "librandom_selection.so").exists())


def compile_library(path, source, *options):
    path.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run(["cc", "-shared", "-fPIC", "-DREMAINDER=0", "-I", REPOSITORY / "tests/plugins",
                    "-o", path, "-x", "c", "-", *options], input=source, text=True, check=True)
    return path


def install_library(source, destination):
    """Replaces `destination` by a rename, as a package manager does, and returns its SHA-256."""
    shutil.copy(source, destination.with_suffix(".new")).replace(destination)
    return hashlib.sha256(destination.read_bytes()).hexdigest()


def list_accepted(cluster, run=1):
    """Returns the accepted events, and the event count. No event may be incomplete or flagged."""
    rows = cluster.read_outcomes(run)
    assert not [row for row in rows
                if row["outcome"] == "incomplete" or "selection_error" in row["flags"]]
    return [int(row["event"]) for row in rows if row["outcome"] == "accepted"], len(rows)


def find_alarm(status, code):
    return next((alarm for alarm in status["alarms"] if alarm["code"] == code), None)


def stop_run(cluster):
    cluster.control("stop", "--no-wait")
    return cluster.wait_for_status(
        lambda status: status["state"] == "stopped" and status["settled"])


@contextlib.contextmanager
def run_edited_node(cluster, node, old_text, new_text):
    """Runs `node` on a copy of the cluster file in which `new_text` replaces `old_text`."""
    role, index = node.split(":")
    text = cluster.config_path.read_text()
    assert old_text in text
    path = cluster.directory / f"{role}-{index}.toml"
    path.write_text(text.replace(old_text, new_text))
    with path.with_suffix(".log").open("w") as log, subprocess.Popen(
            [BINARY, "node", role, "--config", path, "--id", index], stderr=log,
            env=cluster.environment) as process:
        try:
            yield
        finally:
            process.kill()
