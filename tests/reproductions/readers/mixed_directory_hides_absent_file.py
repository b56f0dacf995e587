"""One directory has the files of the stream `errors`, and every other file of `physics`. The
documented recipe must give the right rate, or an error. The control has no file of `errors`."""

import shutil
import time

from laser_run import compute_documented_rate, start_cluster, transfer_run
from node_cluster import IS_CONTROL, run_test

RATE_HZ = 100
# The emulator gives type 4 to the first trigger, at 1 kHz, after each interval.
EXPECTED_HZ = 1 / (1 / RATE_HZ + 1 / 1000)


def test_rate(cluster):
    start_cluster(cluster, RATE_HZ, 'trigger.luminosity_block = "1s"')
    cluster.send_command("start")
    time.sleep(10)
    cluster.stop_run()
    streams = transfer_run(cluster)
    directory = cluster.directory / "analysis"
    directory.mkdir()
    paths = sorted(streams.glob("physics/*.tvx"))[::2]
    for path in paths + ([] if IS_CONTROL else list(streams.glob("errors/*.tvx"))):
        shutil.copy(path, directory)
    result = cluster.run_program("dump", directory, "--stream", "physics")
    print(f"dump --stream physics: exit status {result.returncode}, stderr={result.stderr!r}")
    try:
        rate_hz, error_hz = compute_documented_rate(directory, "type_4")
    except (RuntimeError, ValueError) as error:
        return False, f"the reader reports: {error}"
    return abs(rate_hz / EXPECTED_HZ - 1) > 0.1, (
        f"expected {EXPECTED_HZ:.1f} Hz, the recipe gives {rate_hz:.1f} +- {error_hz:.1f} Hz"
    )


run_test(test_rate)
