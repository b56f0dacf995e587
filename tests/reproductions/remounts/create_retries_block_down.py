"""Between runs, the device of two readouts is switched off, and they crash 3.5 s apart. Their
`create` fails after a timeout of 5 s. `talvik down` must stop the settled cluster with status 0.
In the control, `create` fails at once."""

import signal
import time

from device_source import create_cluster
from launched_cluster import IS_CONTROL, SetupError, run_test, signal_node


def check_stop(directory):
    cluster = create_cluster(directory, "" if IS_CONTROL else "sleep(5)")
    (directory / "device").touch()
    cluster.start_cluster()
    (directory / "device").unlink()
    signal_node("readout:0", signal.SIGKILL)
    time.sleep(3.5)
    signal_node("readout:1", signal.SIGKILL)
    time.sleep(17)  # Longer than restart.budget=3 attempts.
    if not cluster.get_status()["settled"]:
        raise SetupError("storage has not settled")
    start_time = time.monotonic()
    result = cluster.run_launcher("down", 0, timeout=80)
    duration_s = time.monotonic() - start_time
    print(result.text[-500:])
    return result.returncode != 0, (
        f"expected exit status 0 of down, got {result.returncode} after {duration_s:.1f} s"
    )


run_test(check_stop)
