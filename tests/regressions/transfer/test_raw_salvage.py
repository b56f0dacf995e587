"""A transfer keeps each raw fragment that has an intact copy, and reports the others."""

import contextlib
import shutil

from harness import create_fault, wait_until
from run_support import ONE_MANAGER, query_cluster, start_run, take_run, talvik
from selection_support import stop_run
from test_xrootd import server  # noqa: F401
from transfer_support import PRUNE, call_transfer

SETTINGS = {**ONE_MANAGER, "trigger.duration": None, "storage.segment_max_age": "500ms"}
FAULTS = [create_fault("misnumber_fragments", "readout:1", at="0s", fraction=0.2)]
LOSS_OPTIONS = ["--run", 1, "--allow-lost-events", *PRUNE]


def read_raw_payloads(path):
    payloads, fragments = set(), talvik.Run(path, 1).read_raw_fragments()
    while True:
        with contextlib.suppress(RuntimeError):  # The reader continues behind an error.
            if (fragment := next(fragments, None)) is None:
                return payloads
            payloads.add(bytes(fragment.payload))


def take_raw_run(cluster):
    cluster.up(SETTINGS, FAULTS)
    take_run(cluster, 600)
    return read_raw_payloads(cluster.data_directory)


def damage_everywhere(cluster, payload):
    """Flips the same bit in each copy, while the cluster is down."""
    cluster.down()
    for path in cluster.data_directory.glob("storage-*/events/*/*.tve"):
        if payload in (contents := path.read_bytes()):
            path.write_bytes(contents.replace(payload, bytes([payload[0] ^ 1]) + payload[1:]))
    cluster.call("up", cluster.scenario_path, "--data", cluster.data_directory)


def test_lose_and_report_only_the_damaged_raw_fragment(cluster, tmp_path):
    payloads = take_raw_run(cluster)
    damaged_payload = max(payloads, key=len)
    damage_everywhere(cluster, damaged_payload)
    call_transfer(cluster, tmp_path / "tier-0", *LOSS_OPTIONS)
    assert read_raw_payloads(tmp_path / "tier-0") == payloads - {damaged_payload}
    wait_until(lambda: "has lost raw" in query_cluster(cluster, "audit", check=False).stdout)


def test_take_raw_fragments_from_another_destination(cluster, tmp_path):
    payloads = take_raw_run(cluster)
    call_transfer(cluster, tmp_path / "tier-0")
    damage_everywhere(cluster, max(payloads, key=len))
    call_transfer(cluster, tmp_path / "backup", tmp_path / "tier-0", *LOSS_OPTIONS)
    assert read_raw_payloads(tmp_path / "backup") == payloads


def prune_raw_file(cluster, destination, *arguments):
    """Returns a raw file of a pruned block of the open run."""
    start_run(cluster)

    def find_file():
        call_transfer(cluster, destination, *arguments)
        return min(destination.glob("run-000001/raw/*/*.tvf"), default=None)
    return wait_until(find_file)


def test_keep_intact_raw_file_on_server(cluster, server, tmp_path):  # noqa: F811
    cluster.up(SETTINGS, FAULTS)
    cluster.call("format", "--destination", server.url)
    buffer = tmp_path / "buffer"
    path = prune_raw_file(cluster, buffer, server.url, "--prune")
    contents = path.read_bytes()
    path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
    stop_run(cluster)
    call_transfer(cluster, buffer, server.url, "--prune")
    assert (server.root / path.relative_to(buffer)).read_bytes() == contents


def test_report_missing_raw_file_of_pruned_block(cluster, tmp_path):
    cluster.up(SETTINGS, FAULTS)
    path = prune_raw_file(cluster, tmp_path / "tier-0", *PRUNE)
    path.unlink()
    stop_run(cluster)
    result = call_transfer(cluster, tmp_path / "tier-0", "--run", 1, *PRUNE, check=False)
    assert result.returncode == 1 and path.name in result.stderr


def test_retire_run_with_raw_fragments_at_a_new_destination(cluster, tmp_path):
    take_raw_run(cluster)
    arguments = [tmp_path / "tier-0", tmp_path / "backup", *PRUNE, "--retire"]
    call_transfer(cluster, *arguments)
    shutil.rmtree(tmp_path / "backup")
    take_run(cluster)
    assert "run=1 is retired" in call_transfer(cluster, *arguments, "--new-destination").stdout
