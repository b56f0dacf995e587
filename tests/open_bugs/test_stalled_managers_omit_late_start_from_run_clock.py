"""If all managers stall while etcd commits a start, the delay is neither live nor dead time, and
the first block is good.

Trigger: several faults: the managers stall for 3 s within the commit of `start`. The trigger and
the readouts keep running.
Expected: about 3 s of dead time, as in the control, in which the trigger stalls instead. Got: no
dead time and no flag. If the active manager is killed instead of resumed, the 3 s are omitted too,
but the first block is `UNCERTAIN`.
Cause: RunTimeline::handle_state (src/roles/manager/run_control/run_timeline.cpp) dates the start by
the time at which the manager handles etcd's response, however long ago it sent the write.
"""

import contextlib
import os
import signal
import subprocess
import time

from control_api import get_active_node, get_active_origin, read_token
from harness import wait_until
from run_support import NO_RESTARTS, open_request, stop_run, talvik

DELAY_S = 3


def read_last_entry_key(url):
    return subprocess.run(["etcdctl", "--endpoints", url, "get", "entry/", "--prefix",
                           "--keys-only"],
                          capture_output=True, text=True, check=True).stdout.split()[-1]


def test_stalled_managers_omit_late_start_from_run_clock(cluster, has_fault):
    cluster.up({"trigger.duration": None, **NO_RESTARTS})
    status = cluster.wait_for_status(lambda status: status["ready"])
    time.sleep(1)
    url = next(word.split("=")[1] for arguments in cluster.find_processes().values()
               for word in arguments if word.startswith("--advertise-client-urls"))
    previous_key = read_last_entry_key(url)
    active_node = get_active_node(status)
    stalled_process = cluster.find_node(active_node if has_fault else "trigger:0")
    with cluster.pause_nodes(*{f"manager:{index}" for index in range(3)} - {active_node}):
        # The pause of etcd only places the stall between the write and its response.
        with cluster.pause_nodes("etcd:0", "etcd:1", "etcd:2"):
            connection = open_request(get_active_origin(status) + "/v1/commands",
                                      {"command": "start", "force": True}, read_token(cluster))
            time.sleep(0.03)
            os.kill(stalled_process, signal.SIGSTOP)
        wait_until(lambda: read_last_entry_key(url) != previous_key, timeout=10)
        time.sleep(DELAY_S)
        os.kill(stalled_process, signal.SIGCONT)
        with contextlib.closing(connection):
            connection.getresponse()
    cluster.wait_for_events(500)
    stop_run(cluster)
    blocks = talvik.Run(cluster.data_directory, 1).load_luminosity_blocks()
    assert blocks["dead_time_ns"].sum() / 1e9 > DELAY_S - 0.5, blocks["quality_flags"]
