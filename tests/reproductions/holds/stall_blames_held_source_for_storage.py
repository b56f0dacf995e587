"""The filters lose one of two storage nodes, so no kept event commits. A required source falls
silent too. Its hold does not delay any fired event, so `stall` must not name its readout.
--control leaves the source's fault out."""

import time

from node_cluster import IS_CONTROL, SetupError, drop_packets, get_address, run_test, wait_until
from silent_backlog import SETTINGS


def check_stall_alarm(cluster):
    def list_stall_messages():
        alarms = cluster.get_status()["alarms"]
        return [f"{row['message']}. {row['advice']}" for row in alarms if row["code"] == "stall"]

    if not IS_CONTROL:
        cluster.node_options["readout"] = ["--fragment-faults"]
    cluster.start_nodes(SETTINGS, readouts=3)
    cluster.send_command("start")
    time.sleep(3.5)
    storage, filters = get_address("storage:1"), "127.4.0.0/24"
    messages = []
    with drop_packets(
        f"ip saddr {storage} ip daddr {filters}", f"ip saddr {filters} ip daddr {storage}"
    ):
        time.sleep(8)
        for _ in range(15):
            messages += list_stall_messages()
            time.sleep(1)
    print(*messages, sep="\n")
    if not messages:
        raise SetupError("the partition raised no `stall` alarm")
    # The source is still silent, which proves that the partition was the cause.
    wait_until(lambda: not list_stall_messages(), 30, "the repair of the path had ended the stall")
    wrong_count = sum("readout:2" in message for message in messages)
    return wrong_count > 0, f"{wrong_count} of {len(messages)} `stall` alarms name readout:2"


if __name__ == "__main__":
    run_test(check_stall_alarm)
