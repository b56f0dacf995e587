"""The metrics and the example rules, in a real Prometheus."""

import json
import re
import shutil
import signal
import subprocess
import urllib.parse

import pytest

from control_api import get_json, request_from_active_manager, write_token
from harness import REPOSITORY, wait_until


@pytest.fixture
def prometheus(cluster):
    """Starts the cluster and a Prometheus with the example configuration; returns its API's URL."""
    cluster.call("credentials", cluster.directory)
    cluster.up({**write_token(cluster), "security.tls_directory": cluster.directory,
                "manager.source_timeout": "3s"})
    targets = [urllib.parse.urlsplit(origin).netloc
               for origin in cluster.wait_for_status(bool)["managers"]]
    text = (REPOSITORY / "monitoring/prometheus.yml").read_text().replace(": 5s", ": 500ms")
    (cluster.directory / "prometheus.yml").write_text(
        re.sub("targets: .*", f"targets: {targets}", text))
    shutil.copy(REPOSITORY / "monitoring/alerts.yml", cluster.directory)
    log_path = cluster.directory / "prometheus.log"
    with log_path.open("w") as log:
        process = subprocess.Popen(
            ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=series",
             "--web.listen-address=127.0.0.1:0"], cwd=cluster.directory, stderr=log)
    try:
        wait_until(lambda: "ready to receive" in log_path.read_text() or process.poll())
        address = re.search(r'"Listening on" address=(\S+)', log_path.read_text())
        assert address and not process.poll(), log_path.read_text()
        yield f"http://{address[1]}/api/v1"
    finally:
        process.kill()
        process.wait()


def query_values(prometheus, expression):
    answer = get_json(f"{prometheus}/query?query={urllib.parse.quote(expression)}")
    return [float(series["value"][1]) for series in answer["data"]["result"]]


def test_prometheus_counts_events_and_raises_alerts(cluster, prometheus):
    cluster.control("start")
    cluster.wait_for_events()
    # The trigger stops, so a rate shows the incomplete events only after an earlier scrape.
    wait_until(lambda: query_values(prometheus, "talvik_outcomes_total"))
    cluster.signal_node("readout:1", signal.SIGSTOP)
    for name in ("TalvikReadoutDown", "TalvikIncompleteEvents"):
        wait_until(lambda: query_values(
            prometheus, f'ALERTS{{alertname="{name}", alertstate="firing"}}'))

    metrics = wait_until(lambda: "\ntalvik_manager_active 1" in (
        text := request_from_active_manager(cluster, "/metrics")) and text)
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    rules = (REPOSITORY / "monitoring/alerts.yml").read_text()
    assert set(re.findall(r"talvik_\w+", rules)) <= set(re.findall(r"TYPE (\w+)", metrics))

    cluster.signal_node("readout:1", signal.SIGCONT)
    cluster.control("stop", "--timeout", "2min")
    status = cluster.wait_for_status(lambda status: status["settled"])
    wait_until(lambda: query_values(prometheus, "sum(talvik_outcomes_total)")
               == query_values(prometheus, "sum(talvik_triggers_total)") == [status["triggered"]])
    wait_until(lambda: not query_values(prometheus, 'ALERTS{alertname="TalvikReadoutDown"}'))
    groups = get_json(f"{prometheus}/rules")["data"]["groups"]
    assert {rule["health"] for rule in groups[0]["rules"]} == {"ok"}


@pytest.mark.parametrize("old_values, new_values, is_firing", [
    ("0x20 stale", "_x21 70x60", True),
    ("0x5 stale", "_x21 70x60", True),  # No manager is active for over a minute.
    ("70x20 stale", "_x21 70x60", False),
    ("70x20 0x60", "_x80", False),  # The next run begins.
    ("70x20 5x60", "_x80", True)])
def test_incomplete_alert_follows_the_count_through_a_failover(
        tmp_path, old_values, new_values, is_firing):
    series = [{"series": f'talvik_outcomes_total{{outcome="incomplete", instance="{instance}"}}',
               "values": values} for instance, values in enumerate([old_values, new_values])]
    query = 'count(ALERTS{alertname="TalvikIncompleteEvents"}) or vector(0)'
    checks = [{"expr": query, "eval_time": time, "exp_samples": [{"labels": "{}", "value": value}]}
              for time, value in [("130s", int(is_firing)), ("200s", 0)]]
    (tmp_path / "test.yml").write_text(json.dumps({
        "rule_files": [str(REPOSITORY / "monitoring/alerts.yml")], "evaluation_interval": "5s",
        "tests": [{"interval": "5s", "input_series": series, "promql_expr_test": checks}]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)


@pytest.mark.parametrize("zero_sample_count", [15, 20, 26])
def test_raise_incomplete_alert_at_the_default_evaluation_interval(tmp_path, zero_sample_count):
    """The count rises between the evaluations at 72 s and 132 s."""
    rules = (REPOSITORY / "monitoring/alerts.yml").read_text()
    query = re.search(r"(?s)TalvikIncompleteEvents\s+expr: >(.*?)labels:", rules)[1]
    series = {"series": 'talvik_outcomes_total{outcome="incomplete"}',
              "values": f"0x{zero_sample_count - 1} 70x60"}
    checks = [{"expr": f"count({query}) or vector(0)", "eval_time": time,
               "exp_samples": [{"labels": "{}", "value": value}]}
              for time, value in [("72s", 0), ("132s", 1), ("192s", 0)]]
    (tmp_path / "test.yml").write_text(json.dumps({
        "evaluation_interval": "1m",
        "tests": [{"interval": "5s", "input_series": [series], "promql_expr_test": checks}]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)
