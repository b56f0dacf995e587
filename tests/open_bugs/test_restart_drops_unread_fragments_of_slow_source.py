"""`ctl restart` ends a readout whose slow source still has fragments to deliver.

Trigger: plain use. A source delivers 20 fragments a second and has room for 64, so that it
throttles the trigger, and is 3 s behind. No event is incomplete without the restart (the control).
Expected: the readout waits under the hold until it has read all fragments, or the restart fails.
Got: it restarts after 1 s with the warning "this exit may miss fragments". The other fragments are
lost, and the command prints "the nodes have restarted and are healthy".
Cause: Readout::request_exit (src/roles/readout/readout.cpp) applies kExitTimeout, which is meant to
precede a launcher's SIGKILL, to a planned restart too, even while the source makes progress.
"""

from host_group import STABLE_SETTINGS
from restart_support import build_source_plugin, count_incomplete_events
from run_support import start_run

READ_CODE = """static int64_t next_read_ns;
  if (now_ns < next_read_ns) return 0;
  next_read_ns = now_ns + 50000000;
  limited_batch.max_fragment_count = 1;"""


def test_read_all_fragments_of_slow_source_before_restart(cluster, has_fault):
    library_path = build_source_plugin(cluster.directory, read_code=READ_CODE)
    cluster.up({**STABLE_SETTINGS, "fragments.plugin": library_path, "trigger.rate": "50Hz"})
    start_run(cluster)
    if has_fault:
        print(cluster.control("restart", "readout:1", "--timeout", "60s", check=False))
        print((cluster.data_directory / "logs/readout-1.log").read_text())
    cluster.wait_for_events()
    assert count_incomplete_events(cluster) == 0
