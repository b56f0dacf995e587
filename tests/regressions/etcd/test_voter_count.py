"""A member that rejoins does not lower the number of disks that a write needs."""

import json
import subprocess

from etcd_cluster import CLIENT_PORT, EtcdCluster, LoopbackNetwork
from harness import wait_until


def call_etcdctl(members, *arguments):
    """Returns the JSON result from member 0, or None after a failure."""
    endpoint = f"{members.network.get_address(0)}:{CLIENT_PORT}"
    result = subprocess.run(["etcdctl", "--endpoints", endpoint, "--write-out=json", *arguments],
                            capture_output=True, text=True)
    return json.loads(result.stdout) if result.returncode == 0 else None


def list_members(members):
    return wait_until(lambda: call_etcdctl(members, "member", "list"))["members"]


def find_learner(members):
    return next((member for member in list_members(members) if member.get("isLearner")), None)


def test_keep_five_voters_while_another_learner_blocks_two_rejoins(tmp_path):
    # The long timeout keeps a loaded host from causing a cold start, which drops the learner.
    settings = '[etcd]\nstall_timeout = "10min"'
    with EtcdCluster(tmp_path, LoopbackNetwork(), member_count=5, settings=settings) as members:
        members.start_all()
        members.append_entries(10)
        learner_url = f"http://{members.network.get_address(5)}:1"
        wait_until(lambda: call_etcdctl(members, "member", "add", "other", "--learner",
                                        "--peer-urls", learner_url) or find_learner(members))
        members.kill(3, 4)
        members.start(3, 4)
        for member in (3, 4):
            members.wait_for_message(member, "too many learner members")
        assert sum(not member.get("isLearner") for member in list_members(members)) == 5

        learner_id = find_learner(members)["ID"]
        wait_until(lambda: call_etcdctl(members, "member", "remove", f"{learner_id:x}")
                   or learner_id not in [member["ID"] for member in list_members(members)])
        members.wait_for_voters()
        wait_until(lambda: len(list_members(members)) == 5)
        members.kill(1, 2)
        members.append_entries(10)
        assert len(members.check_log()) == 20
