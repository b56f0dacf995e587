"""A storage node whose wall clock is 2 days behind keeps each run unsettled.

Steps: generate credentials, and start storage:1 with a wall clock that is 2 days behind (control: 2
hours), as on a host whose real-time clock was reset. Take a run.
Expected: the run settles. Got: storage:1 never copies the trigger record, so the run never settles.
Its log blames a timeout or a foreign certificate, and nothing names the clock.
Cause: src/etcd/credentials.cpp make each certificate valid from only 1 day before its creation, and
every TLS client checks that against its own wall clock.
"""

import subprocess
import time

from run_support import NO_RESTARTS, ONE_MANAGER, start_run

CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* value) {
  const int result = syscall(SYS_clock_gettime, clock, value);
  if (clock == CLOCK_REALTIME) value->tv_sec -= OFFSET_S;
  return result;
}
time_t time(time_t* output) {
  struct timespec value;
  clock_gettime(CLOCK_REALTIME, &value);
  if (output) *output = value.tv_sec;
  return value.tv_sec;
}
"""


def test_settle_with_a_storage_host_whose_clock_is_behind(cluster, has_fault):
    library = cluster.directory / "libclock.so"
    offset_s = 2 * 86400 if has_fault else 2 * 3600
    subprocess.run(["cc", "-shared", "-fPIC", f"-DOFFSET_S={offset_s}", "-o", library,
                    "-x", "c", "-"],
                   input=CLOCK_SOURCE, text=True, check=True)
    credentials = cluster.directory / "credentials"
    cluster.call("credentials", credentials)
    cluster.up({**ONE_MANAGER, **NO_RESTARTS, "trigger.duration": None,
                "security.secret_file": credentials / "secret",
                "security.api_token_file": credentials / "api_token",
                "security.tls_directory": credentials})
    cluster.kill_nodes("storage:1")
    cluster.environment["LD_PRELOAD"] = str(library)
    cluster.formats_disks = False
    cluster.start_node("storage:1")
    del cluster.environment["LD_PRELOAD"]
    cluster.wait_for_status(lambda status: status["ready"]
                            and status["storage_nodes"][1]["writable"])
    start_run(cluster)
    cluster.control("stop")
    deadline = time.monotonic() + 20
    status = cluster.wait_for_status(lambda status: status["settled"]
                                     or time.monotonic() > deadline)
    assert status["settled"], (status["alarms"], (cluster.directory / "storage-1.log").read_text())
