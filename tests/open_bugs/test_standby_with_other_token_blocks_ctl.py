"""While the standby manager:0 has another API token, `ctl`, `status` and the other commands exit
with 2 for either token, although the active manager is healthy and accepts the old one. The run
cannot be stopped.

Trigger: plain use. Change `security.api_token_file` on manager:0, and restart it. A replaced
machine with a stale token does the same. The control restarts manager:0 with the same token.
Expected: `ctl stop` commits with one of the two tokens. Got: "the API token is missing or wrong"
for both.
Cause: src/service/control/client.cpp throws at the first 401, even a standby's, and every command
asks manager:0 first. The new token passes manager:0, and then fails at the active manager.
"""

from request_support import create_credentials
from harness import wait_until
from run_support import NO_RESTARTS, start_run


def test_stop_run_while_standby_has_other_token(cluster, has_fault):
    settings = create_credentials(cluster)
    cluster.up({**settings, **NO_RESTARTS, "manager.failover_timeout": "1s"})
    start_run(cluster)
    old_token_path = settings["security.api_token_file"]
    new_token_path = cluster.directory / "new_token"
    new_token_path.write_text("0123456789abcdef" * 4 if has_fault else old_token_path.read_text())
    new_config_path = cluster.directory / "new_cluster.toml"
    new_config_path.write_text(
        cluster.config_path.read_text().replace(str(old_token_path), str(new_token_path)))

    cluster.kill_nodes("manager:0")
    cluster.wait_for_events()
    cluster.start_node("manager:0", new_config_path)
    wait_until(lambda: "started" in (cluster.directory / "manager-0.log").read_text())
    wait_until(lambda: cluster.call("status", "--config", new_config_path, "--timeout", "1s",
                                    check=False).returncode != 1)
    results = [cluster.call("ctl", "stop", "--no-wait", "--config", path, check=False)
               for path in (cluster.config_path, new_config_path)]
    assert any(result.returncode == 0 for result in results), [result.stderr for result in results]
