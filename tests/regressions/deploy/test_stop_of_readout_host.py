"""`talvik down` keeps the readouts that a run needs, whatever an earlier status has said."""

from run_support import ONE_MANAGER

HOST_NODES = [["trigger", "manager", "etcd", "storage:0"], ["readout", "storage:1", "filter"]]


def test_keep_readouts_of_run_that_has_just_started(cluster):
    token_path = cluster.directory / "api_token"
    token_path.write_text("0123456789abcdef0123456789abcdef\n")
    tables = [{"address": f"127.0.1.{index + 1}", "nodes": nodes,
               "data_directory": cluster.data_directory / f"host-{index}"}
              for index, nodes in enumerate(HOST_NODES)]
    cluster.config_path = cluster.write_scenario({
        **ONE_MANAGER, "trigger.duration": None, "security.api_token_file": token_path,
        "host": tables})
    for table in tables:
        cluster.call("up", cluster.config_path, "--host", table["address"])
    cluster.wait_for_status(lambda status: status["ready"])
    cluster.control("start")
    cluster.wait_for_events(20)
    cluster.call("down", cluster.config_path, "--host", tables[0]["address"])
    result = cluster.call("down", cluster.config_path, "--host", tables[1]["address"],
                          "--timeout", "1s", check=False)
    assert "the nodes keep running" in result.stderr
    assert cluster.find_node("readout:0")
