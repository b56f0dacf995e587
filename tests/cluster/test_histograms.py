"""Histograms and path costs, from the selection to each place that shows them."""

import collections
import json
import shutil

import numpy
import pytest
from selenium.webdriver.support.select import Select

from browser import Browser
from control_api import get_active_node, get_active_origin, read_token, request_from_active_manager
from harness import wait_until
from run_support import (NO_RESTARTS, query_cluster, read_metrics, send_request, start_run, talvik,
                         wait_for_blocks, wait_for_failover)
from selection_support import find_plugin, stop_run
from transfer_support import PRUNE, format_destinations

NAMES = ["remainder", "weighted", "maps/xy"]


def create_settings(**parameters):
    return {"selection.plugin": find_plugin("histogram_selection"),
            "selection.accept_fraction": None, "selection.parameters": parameters,
            "selection.slots": 2, "trigger.duration": None, "storage.segment_max_age": "500ms",
            # A failover or a lost connection omits events, so a loaded host must not cause one.
            "cluster.managers": 1, "cluster.etcd_members": 1, "manager.failover_timeout": "5s"}


def fetch_histograms(cluster, predicate=lambda histograms: histograms.is_complete, **arguments):
    """Waits until the answer satisfies `predicate`."""
    def fetch_matching():
        try:
            histograms = talvik.fetch_histograms(cluster.config_path, 1, **arguments)
        except ConnectionError:
            return None
        return predicate(histograms) and [histograms]
    return wait_until(fetch_matching)[0]


def check_contents(histograms, events):
    """`events` are the numbers of those that have a verdict."""
    assert histograms.filled_count == len(events)
    assert list(histograms["remainder"].values(flow=True)) == list(
        numpy.bincount(events % 12, minlength=12))
    counts = numpy.histogram(events % 10, histograms["weighted"].axes[0].edges)[0]
    assert list(histograms["weighted"].values()) == list(counts / 2)
    assert list(histograms["weighted"].variances()) == list(counts / 4)
    assert list(histograms["weighted"].counts()) == list(counts)
    assert histograms["maps/xy"].values().tolist() == numpy.histogram2d(
        events % 3, events % 5, [axis.edges for axis in histograms["maps/xy"].axes])[0].tolist()
    assert histograms.path_cpu_seconds["tenth"] == pytest.approx(0.002 * len(events))


def list_selected_events(cluster, blocks=slice(None)):
    run = talvik.Run(cluster.data_directory, 1)
    boundaries = run.load_luminosity_blocks()
    outcomes = run.load_outcomes(first_event=int(boundaries["first_event"][blocks][0]),
                                 end_event=int(boundaries["end_event"][blocks][-1]))
    return outcomes["event"][(outcomes["flags"] & talvik.Flag.SELECTION_ERROR == 0) &
                             (outcomes["outcome"] != talvik.Outcome.INCOMPLETE)].astype(int)


def check_refusals(cluster, origin):
    for query, cause in {"1/histograms?first_block=x": "first_block='x' must be an integer",
                         "1/histograms?first_block=9999": "so no block 9999",
                         "1/histograms?first_block=1&end_block=1": "must be above first_block=1",
                         "1/histograms?block=1": "block is not one of first_block",
                         "1/histograms?name=" + 300 * "a": "name must have 1 to 255 bytes",
                         "7/histograms": "run=7 does not exist"}.items():
        status_code, _, body = send_request(f"{origin}/v1/runs/{query}")
        assert status_code in (400, 404) and cause in body
    for arguments, cause in {("--block", "2-1"): "a rising range", ("--block", "x"): "integer",
                             ("--name", "muon*"): "matches --name=muon*"}.items():
        result = query_cluster(cluster, "histograms", "--run", 1, *arguments, check=False)
        assert result.returncode == 2 and cause in result.stderr
    with pytest.raises(talvik.InputError, match="first_block=-1"):
        talvik.fetch_histograms(cluster.config_path, 1, first_block=-1)


def test_show_the_same_sums_everywhere(cluster, tmp_path):
    cluster.up(create_settings(fault="bad_weight"))
    start_run(cluster)
    wait_for_blocks(cluster, 3)
    status = stop_run(cluster)
    histograms = fetch_histograms(cluster)
    events = list_selected_events(cluster)
    assert list(histograms) == NAMES and histograms.event_count == status["triggered"]
    assert histograms.unselected_count == len(range(0, status["triggered"], 7))
    assert histograms["remainder"].axes[0][-1] == (10, 11)
    check_contents(histograms, events)
    check_contents(fetch_histograms(cluster, first_block=1, end_block=3),
                   list_selected_events(cluster, slice(1, 3)))
    assert list(fetch_histograms(cluster, name="maps/*")) == ["maps/xy"]
    answer = json.loads(request_from_active_manager(cluster, "/v1/runs/1/histograms?limit=1"))
    assert (answer["names"], list(answer["histograms"])) == (NAMES, NAMES[:1])
    text = query_cluster(cluster, "histograms", "--run", 1, "--name", "weighted").stdout
    assert f"filled by {len(events)} of {status['triggered']} events" in text
    assert "[4, 10)" in text and "tenth" in text

    origin = get_active_origin(status)
    wait_until(lambda: read_metrics(origin)["talvik_histogram_events_total"] == len(events))
    assert read_metrics(origin)['talvik_path_cpu_seconds_total{path="tenth"}'] == pytest.approx(
        0.002 * len(events))
    check_refusals(cluster, origin)

    cluster.call("copy", "--config", cluster.config_path, "--run", 1, "--to", tmp_path / "copy")
    destination = tmp_path / "destination"
    query_cluster(cluster, "transfer", destination)
    damaged_path = destination / "run-000001/histograms/block-000001.tvh"
    damaged_path.write_bytes(damaged_path.read_bytes()[:-1])
    assert not talvik.load_histograms(destination, 1).is_complete
    start_run(cluster)
    stop_run(cluster)
    for directory in (cluster.data_directory, tmp_path / "copy"):
        check_contents(talvik.load_histograms(directory, 1), events)
    query_cluster(cluster, "transfer", *format_destinations(cluster, destination, *PRUNE),
                  "--retire")
    check_contents(talvik.load_histograms(destination, 1), events)
    assert json.loads(cluster.call("histograms", destination, "--run", 1, "--json").stdout)[
        "filled_events"] == len(events)
    wait_until(lambda: not list(cluster.data_directory.glob("storage-*/histograms/run-000001")))
    assert "is retired" in query_cluster(cluster, "histograms", "--run", 1, check=False).stderr


def read_headers(directory):
    return {path.name: path.read_bytes()[:46] for path in directory.glob("*.tvh")}


def test_fetch_histograms_at_the_url_of_any_manager(cluster):
    cluster.up({**create_settings(), "cluster.managers": 2})
    cluster.control("start")
    cluster.wait_for_events()
    urls = stop_run(cluster)["managers"]
    expected = fetch_histograms(cluster)
    assert len(urls) == 2
    for url in urls:
        histograms = talvik.fetch_histograms(url, 1, token=read_token(cluster))
        assert histograms.filled_count == expected.filled_count > 0


def test_read_the_other_copy_of_a_damaged_or_missing_file(cluster):
    cluster.up(create_settings())
    start_run(cluster)
    wait_for_blocks(cluster, 3)
    stop_run(cluster)
    fetch_histograms(cluster)
    first, second = (cluster.data_directory / f"storage-{node}/histograms/run-000001"
                     for node in (0, 1))
    wait_until(lambda: read_headers(first) == read_headers(second))
    cluster.down()
    events = list_selected_events(cluster)
    for directory, block in ((first, 0), (second, 1)):
        path = directory / f"block-00000{block}.tvh"
        path.write_bytes(path.read_bytes()[:-1])
    (second / "block-000002.tvh").unlink()
    check_contents(talvik.load_histograms(cluster.data_directory, 1), events)
    shutil.rmtree(first)
    blocks = talvik.load_histograms(cluster.data_directory, 1).blocks
    assert [block["luminosity_block"] for block in blocks if not block["is_complete"]] == [1, 2]


def test_count_no_event_twice_while_nodes_fail(cluster):
    cluster.up({**create_settings(sleep_us=40_000), **NO_RESTARTS, "cluster.managers": 2,
                "manager.failover_timeout": None, "cluster.filters": 4, "cluster.storage_nodes": 3,
                "selection.slots": 4, "trigger.rate": "200Hz", "readout.buffer_time": "60s"})
    start_run(cluster)
    status = cluster.wait_for_status(lambda status: any(
        report["building"] for report in status["filters"]))
    builder = next(index for index, report in enumerate(status["filters"]) if report["building"])
    with cluster.pause_nodes(f"filter:{builder}"):
        cluster.wait_for_events()
    cluster.wait_for_events()
    cluster.kill_nodes(f"filter:{(builder + 1) % 4}")
    status = cluster.wait_for_events()
    cluster.kill_nodes(get_active_node(status))
    wait_for_failover(cluster, status)
    holder = wait_until(lambda: sorted(cluster.data_directory.glob("storage-*/histograms")))[0]
    cluster.kill_nodes(holder.parent.name.replace("-", ":"))
    first_block = wait_for_blocks(cluster, 2)["luminosity_blocks"]
    wait_for_blocks(cluster, 2)
    cluster.control("stop")

    fetch_histograms(cluster, lambda histograms: any(
        block["is_complete"] and block["events"] for block in histograms.blocks[first_block:]))
    cluster.down()
    blocks = talvik.load_histograms(cluster.data_directory, 1).blocks
    assert sum(block["filled_events"] for block in blocks[:first_block]) > 0
    for index, block in enumerate(blocks):
        histograms = talvik.load_histograms(cluster.data_directory, 1, first_block=index,
                                            end_block=index + 1)
        if not block["filled_events"]:
            continue
        events = list_selected_events(cluster, slice(index, index + 1))
        counts = histograms["remainder"].values(flow=True)
        assert counts.sum() == block["filled_events"]
        assert (counts <= numpy.bincount(events % 12, minlength=12)).all()
        if block["is_complete"]:
            check_contents(histograms, events)


@pytest.mark.parametrize("workers", [{}, {"selection.worker_threads": 2}], ids=["fork", "threads"])
def test_tell_each_instance_of_the_end_of_its_blocks_and_run(cluster, workers):
    path = cluster.directory / "ends.jsonl"
    report = cluster.run({**create_settings(end_log=path, end_run_ms=500, fault="end_throws"),
                          **workers, "trigger.duration": "2s"})
    lines = collections.defaultdict(list)
    for line in map(json.loads, path.read_text().splitlines()):
        lines[line["worker"]].append(line)
    event_count = 0
    for worker, (*block_ends, run_end) in lines.items():
        assert run_end == {"run": 1, "worker": worker}
        blocks = [line["block"] for line in block_ends]
        assert blocks == sorted(set(blocks)) and all(line["events"] for line in block_ends)
        event_count += sum(line["events"] for line in block_ends)
    assert report["triggered"] <= event_count
    assert "end_block of luminosity_block=0 returned -1 the disk is full" in "".join(
        log.read_text() for log in cluster.data_directory.glob("logs/filter-*"))


def test_replace_a_worker_that_hangs_at_the_end_of_a_block(cluster):
    cluster.up({**create_settings(fault="end_hangs"), "selection.conditions_timeout": "200ms"})
    start_run(cluster)
    cluster.wait_for_status(lambda status: sum(
        report["lost_workers"] for report in status["filters"]) > 4)
    status = stop_run(cluster)
    assert len(list_selected_events(cluster)) == status["triggered"]


def test_refuse_an_invalid_booking_and_a_run_without_histograms(cluster):
    result = cluster.call("up", cluster.write_scenario(create_settings(fault="bad_edges")),
                          "--data", cluster.directory / "refused", check=False)
    assert result.returncode != 0 and 'histogram "bad": axis 0: edges must' in result.stderr
    cluster.run()
    result = cluster.call("histograms", cluster.data_directory, "--run", 1, check=False)
    assert result.returncode == 2 and "has booked no histograms" in result.stderr
    assert not list(cluster.data_directory.glob("storage-*/histograms"))


def count_drawn_pixels(browser):
    """Returns the number of pixels with the colour of the data, for each plot."""
    return browser.driver.execute_script("""
        return [...document.querySelectorAll("#histogram-plots canvas")].map((canvas) => {
          const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
          return data.filter((blue, index) => index % 4 === 2 && blue > 250).length;
        })""")


def test_plot_histograms_and_path_costs_on_the_console(cluster):
    cluster.up(create_settings(extra_count=20))
    start_run(cluster)
    wait_for_blocks(cluster, 2)
    status = stop_run(cluster)
    browser = Browser()
    try:
        browser.driver.get(get_active_origin(status))
        browser.wait_for_text("#histogram-count", "12 of 23 shown")
        Select(browser.find("#histogram-range")).select_by_visible_text("Whole run")
        browser.wait_for_text("#histogram-note", "filled by {0:,} of {0:,} events".format(
            status["triggered"]))
        linear_counts = count_drawn_pixels(browser)
        assert len(linear_counts) == 12 and min(linear_counts) > 1000
        browser.driver.execute_script("arguments[0].click()", browser.find("#histogram-log"))
        assert count_drawn_pixels(browser)[3] > linear_counts[3]
        browser.find("#histogram-search").send_keys("maps")
        browser.wait_for_text("#histogram-count", "1 of 1 shown")
        browser.wait_for_text("#histogram-plots", f"x: x · y: y · sum {status['triggered']:,}")
        browser.wait_for_text("#paths", "2 ms")
    finally:
        browser.driver.quit()
