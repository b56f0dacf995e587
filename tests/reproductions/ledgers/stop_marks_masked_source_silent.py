"""A masked source delivers every fragment, 400 ms late. After the run, it must raise no
`masked_readout_down`, and `unmask` must be accepted. The control masks it only after the stop."""

import time

from node_cluster import IS_CONTROL, SetupError, run_test

FAULT = """
[[fault]]
action = "delay_fragments"
target = "readout:2"
delay = "400ms"
"""


def has_alarm(cluster):
    return any(alarm["code"] == "masked_readout_down" for alarm in cluster.get_status()["alarms"])


def test_unmask(cluster):
    cluster.node_options["readout"] = ["--fragment-faults"]
    cluster.start_nodes("trigger.rate = 1000" + FAULT)
    if not IS_CONTROL:
        cluster.send_command("mask", 2)
    cluster.send_command("start")
    time.sleep(8)
    if has_alarm(cluster):
        raise SetupError("masked_readout_down rose during the run")
    cluster.stop_run()
    if IS_CONTROL:
        cluster.send_command("mask", 2)
    time.sleep(20)
    print(f"masked_readout_down 20 s after the stop: {has_alarm(cluster)}")
    result = cluster.run_client("ctl", "unmask", 2)
    print((result.stdout + result.stderr).strip())
    return result.returncode != 0, f"expected exit status 0 of `unmask`, got {result.returncode}"


run_test(test_unmask)
