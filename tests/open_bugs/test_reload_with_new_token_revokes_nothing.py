"""After the API token file is replaced, `talvik reload` prints "reloaded" and exits with 0, but the
old token still commands the cluster. The launcher takes the new one, so `talvik down` cannot drain
the run.

Trigger: plain use. Replace a leaked token's file, and reload. The control reloads without a change.
Expected: a refusal, or the new token in force. Got: exit status 0, 200 for the old token, 401 for
the new.
Cause: src/config/membership.cpp compares only the file's text, and adopt_members keeps a node's
token. The launcher adopts the new one (src/deploy/deployment.cpp), and
src/deploy/supervisor_reload.cpp takes 5 s of answers with 401 for an absent manager, and reports
success.
"""

from control_api import get_active_origin
from request_support import create_credentials, send_request
from run_support import start_run


def test_refuse_reload_or_adopt_new_token(cluster, has_fault):
    settings = create_credentials(cluster)
    cluster.up({**settings, "manager.failover_timeout": "1s"})
    origin = get_active_origin(start_run(cluster))
    token_path = settings["security.api_token_file"]
    old_token = token_path.read_text().strip()
    token = "0123456789abcdef" * 4 if has_fault else old_token
    token_path.write_text(token + "\n")

    reload = cluster.call("reload", "--data", cluster.data_directory, check=False)
    codes = [send_request(cluster, origin, "/v1/commands", candidate,
                          {"command": "drain", "target": "filter:1"})[0]
             for candidate in dict.fromkeys([token, old_token])]
    down = cluster.call("down", "--data", cluster.data_directory, "--timeout", "15s", check=False)
    if reload.returncode == 0:
        assert (codes, down.returncode) == ([200, 401] if has_fault else [200], 0), down.stderr
    else:
        assert has_fault and down.returncode == 0, reload.stderr + down.stderr
