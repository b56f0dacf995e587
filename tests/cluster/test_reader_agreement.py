"""Each reader gives one answer from a running cluster, a data directory, a copy and a destination.

Where data is missing, it names the gap, and serves the rest.
"""

import json
import re
import shutil
import signal
import subprocess
import sys

import h5py
import pytest

from harness import BINARY, TIMEOUT_SECONDS
from transfer_support import SETTINGS, take_run

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402


def iterate_events(path, **options):
    """Returns the number of each event, and the message of each error, in order."""
    events, results = talvik.Run(path, 1).read_events(**options), []
    while True:
        try:
            results.append(next(events).number)
        except StopIteration:
            return results
        except RuntimeError as error:
            results.append(str(error))


def convert_columns(columns):
    return {name: column[:].tolist() for name, column in columns.items()}


def read_answers(cluster, source, first_event=0):
    """`source` holds the arguments that name the data. Events are read from `first_event` on."""
    run = [*source, "--run", 1]
    span = [*run, "--first-event", first_event]
    answers = {command[0]: cluster.call(*command).stdout for command in (
        ["dump", "--fragments", *span], ["replay", *span], ["outcomes", *run],
        ["good-blocks", *run], ["runs", "--json", *run])}
    answers["summary"] = json.loads(cluster.call("summary", "--json", *run).stdout)
    answers["log"] = [entry for entry in json.loads(cluster.call("log", "--json", *run).stdout)
                      if entry["message"].startswith(("start", "stop"))]
    output = cluster.directory / "run.h5"
    cluster.call("export", *span, "--output", output)
    with h5py.File(output) as file:
        answers["export"] = {name: convert_columns(table) for name, table in file.items()}
    output.unlink()
    if len(source) == 1:
        reader = talvik.Run(*source, 1)
        tables = {"outcomes": reader.load_outcomes(first_event=first_event),
                  "luminosity_blocks": reader.load_luminosity_blocks(),
                  "path_counts": reader.load_path_counts()}
        for name, columns in tables.items():
            assert convert_columns(columns) == answers["export"][name]
        assert (iterate_events(*source, first_event=first_event)
                == answers["export"]["events"]["event"])
    return answers


def test_give_equal_answers_from_every_source_whole_and_with_a_gap(cluster, tmp_path):
    cluster.up(SETTINGS)
    take_run(cluster, 1500)
    remote = ["--config", cluster.config_path]
    directory, copy, destination = (tmp_path / name for name in ("data", "copy", "tier-0"))
    shutil.copytree(cluster.data_directory, directory,
                    ignore=shutil.ignore_patterns("etcd-*", "staging", "*.tmp"))
    cluster.call("copy", *remote, "--run", 1, "--to", copy)
    cluster.call("transfer", destination, *remote)
    sources = [remote, [directory], [copy], [destination]]
    intact = read_answers(cluster, remote)
    for source in sources[1:]:
        assert read_answers(cluster, source) == intact, source
    kept = intact["export"]["events"]["event"]
    assert (cluster.call("event", 1, kept[0], "--data", copy).stdout
            == cluster.call("event", 1, kept[0], "--data", directory).stdout)

    lost_event = kept[len(kept) // 4]
    for root in cluster.data_directory, directory, copy:
        for path in root.glob("storage-*/events/*/*.tve"):
            if int(path.name.split("-")[0]) <= lost_event:
                path.unlink()
    sources[-1] = [tmp_path / "partial"]
    cluster.call("transfer", *sources[-1], *remote, "--run", 1, "--allow-lost-events")
    dumps = [cluster.call("dump", *source, "--run", 1, check=False) for source in sources]
    rest = [int(number) for number in re.findall(r" event=(\d+)", dumps[0].stdout)]
    assert rest and lost_event not in rest and rest[-1] == kept[-1]
    for source, dump in zip(sources, dumps):
        assert (dump.returncode, dump.stdout) == (1, dumps[0].stdout), source
        assert "no good copy" in dump.stderr
        export = cluster.call("export", *source, "--run", 1, "-o", tmp_path / "gap.h5", check=False)
        assert export.returncode == 1 and not (tmp_path / "gap.h5").exists()
        if source != remote:
            results = iterate_events(*source)
            assert [result for result in results if isinstance(result, int)] == rest != results
    first_event = max(set(kept) - set(rest)) + 1
    expected, *others, transferred = (read_answers(cluster, source, first_event)
                                      for source in sources)
    assert transferred == expected
    blocks = expected["export"]["luminosity_blocks"]
    assert blocks["quality_flags"][0] & talvik.QualityFlag.LOST_EVENTS
    # The ledgers of the other two end before the transfer has recorded the loss.
    blocks["quality_flags"] = intact["export"]["luminosity_blocks"]["quality_flags"]
    assert others == [{**expected, "good-blocks": intact["good-blocks"]}] * 2


def remove_files(pattern):
    def remove(directory):
        for path in directory.glob(pattern):
            path.unlink()
    return remove


def edit_manifest(pattern, replacement):
    def edit(directory):
        path = directory / "blocks/block-000001.json"
        path.write_text(re.sub(pattern, replacement, path.read_text()))
    return edit


@pytest.mark.parametrize("damage, block", [
    (remove_files("streams/*/*-block-000000-*"), 0), (remove_files("blocks/*000001.json"), 1),
    (edit_manifest('"stream": "physics"', '"stream": "physicw"'), 1)
], ids=["moved", "missing", "malformed"])
def test_name_a_block_that_a_destination_lacks_and_serve_the_rest(cluster, tmp_path, damage, block):
    cluster.run({**SETTINGS, "trigger.duration": "2s"})
    cluster.call("transfer", tmp_path / "tier-0", "--data", cluster.data_directory)
    path = tmp_path / "tier-0/run-000001"
    expected = talvik.Run(path, 1).load_luminosity_blocks()
    kept = iterate_events(path)
    damage(path)
    expected["quality_flags"][block] |= 512
    assert (convert_columns(talvik.Run(path, 1).load_luminosity_blocks())
            == convert_columns(expected))
    results = iterate_events(path)
    rest = [event for event in kept
            if not expected["first_event"][block] <= event < expected["end_event"][block]]
    assert [result for result in results if isinstance(result, int)] == rest != results
    assert f"blocks {block} to {block}" in cluster.call("good-blocks", path).stderr


def test_trust_neither_an_unfinished_transfer_nor_the_range_in_a_manifest(cluster, tmp_path):
    cluster.run({**SETTINGS, "trigger.duration": "2s"})
    cluster.call("transfer", tmp_path / "tier-0", "--data", cluster.data_directory)
    path = tmp_path / "tier-0/run-000001"
    kept = iterate_events(path)
    edit_manifest(r'"end_event": \d+', '"end_event": 0')(path)
    assert iterate_events(path, first_event=kept[1]) == kept[1:]
    result = cluster.call("dump", path / "streams/errors", "--event", kept[0], check=False)
    assert result.returncode == 2 and "is not in these files" in result.stderr

    (path / "complete.json").unlink()
    *events, error = iterate_events(path)
    assert events == kept and "is not complete" in error
    assert iterate_events(path, end_event=kept[-1] + 1) == kept
    for command in "dump", "good-blocks", "runs":
        result = cluster.call(command, path, check=False)
        assert result.returncode == 1 and "is not complete" in result.stderr


def test_read_the_staged_events_of_an_open_run_and_name_its_undecided_ones(cluster):
    cluster.up({"storage.segment_max_age": "10min", "selection.hang_events": [300],
                "selection.timeout": "10min", "selection.slots": 3, "readout.buffer_time": "60s"})
    cluster.control("start")
    cluster.wait_for_events(1500)
    results = iterate_events(cluster.data_directory)
    index, error = next(item for item in enumerate(results) if isinstance(item[1], str))
    first, last = map(int, re.search(r"(\d+) to (\d+) have no outcome yet", error).groups())
    later = [result for result in results[index:] if isinstance(result, int)]
    assert index > 0 and results[index - 1] < first <= 300 <= last < later[0]
    remote = ["--config", cluster.config_path, "--run", 1]
    assert len(cluster.call("dump", *remote, "--end-event", first).stdout.splitlines()) == index
    for command in ["outcomes"], ["dump", "--event", 300], ["dump", "--event", 10**9]:
        result = cluster.call(*command, *remote, check=False)
        assert result.returncode == 1 and "no outcome yet" in result.stderr
    with pytest.raises(RuntimeError, match="no outcome yet"):
        talvik.Run(cluster.data_directory, 1).load_outcomes(end_event=400)
    cluster.kill_cluster()


def test_return_to_a_storage_node_that_was_absent_at_first(cluster):
    cluster.up({"fragments.mean_size": "8kB", "selection.accept_fraction": 1})
    take_run(cluster, 2000)
    arguments = ["dump", "--config", cluster.config_path, "--run", "1", "--fragments"]
    expected = cluster.call(*arguments).stdout.encode()
    cluster.signal_node("storage:0", signal.SIGSTOP)
    # The reader blocks on its full pipe until communicate().
    with subprocess.Popen([BINARY, *arguments], stdout=subprocess.PIPE, bufsize=0) as reader:
        output = reader.stdout.read(1)
        cluster.signal_node("storage:0", signal.SIGCONT)
        cluster.signal_node("storage:1", signal.SIGSTOP)
        output += reader.communicate(timeout=TIMEOUT_SECONDS)[0]
    cluster.signal_node("storage:1", signal.SIGCONT)
    assert reader.returncode == 0 and output == expected
