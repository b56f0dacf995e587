"""On a cluster with credentials, any local user can keep a crashed storage node from restarting,
which stalls the run. The node uses up its restart budget, so it stays down after that user has
gone.

Trigger: a process of uid 65534 waits for a read lock on `storage-0/node.lock`, and the node is
killed once. In the control, that process only opens the file. By reading, `launcher.lock` and
`run.lock` are as open.
Expected: a restart. Got: "process N already runs as storage:0", which names that user's process.
Cause: src/base/file_lock.cpp creates lock files with mode 0644 in directories of mode 0755, and a
read lock needs only read access. The systemd units set no UMask, so that user can also read the
event files.
"""

import subprocess
import sys

from request_support import create_credentials
from harness import wait_until
from run_support import start_run

OTHER_USER_ID = 65534
PROGRAM = """
import fcntl, sys
try:
    file = open("storage-0/node.lock")
except PermissionError:
    file = None
print("started", flush=True)
if file and sys.argv[1] == "True":
    fcntl.lockf(file, fcntl.LOCK_SH)
sys.stdin.read()
"""


def test_restart_node_despite_lock_of_other_user(cluster, has_fault):
    cluster.up({**create_credentials(cluster), "manager.failover_timeout": "1s"})
    start_run(cluster)
    launcher_log = cluster.data_directory / "logs/launcher.log"
    node_log = cluster.data_directory / "logs/storage-0.log"
    with subprocess.Popen([sys.executable, "-c", PROGRAM, str(has_fault)], text=True,
                          cwd=cluster.data_directory, user=OTHER_USER_ID, group=OTHER_USER_ID,
                          extra_groups=[], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == "started\n"
            cluster.kill_nodes("storage:0")
            wait_until(lambda: "stays down" in launcher_log.read_text()
                       or node_log.read_text().count("info: started") > 1, timeout=30)
        finally:
            process.kill()
    assert "stays down" not in launcher_log.read_text(), node_log.read_text().splitlines()[-1]
    cluster.wait_for_events()
