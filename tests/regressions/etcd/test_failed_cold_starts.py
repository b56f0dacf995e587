"""A cold start that has failed does not block the next one."""

import pytest

from etcd_cluster import EtcdCluster, LoopbackNetwork
from harness import wait_until


def fail_cold_start(members, hung_member):
    """Kills all members once `hung_member` has begun a cold start. Its etcd creates no WAL."""
    program, marker = members.directory / "hanging-etcd", members.directory / "etcd-hangs"
    program.write_text(f'#!/bin/sh\ncase "$*" in *--name=etcd-{hung_member}-*)\n'
                       f'touch "{marker}"; exec sleep infinity;; esac\nexec etcd "$@"\n')
    program.chmod(0o755)
    config = members.config_path.read_text()
    members.config_path.write_text(f'[etcd]\nprogram = "{program}"\n{config}')
    members.start(*members.members)
    wait_until(marker.exists)
    members.kill(*members.members)
    members.config_path.write_text(config)


@pytest.mark.parametrize("has_new_disk", [False, True])
@pytest.mark.parametrize("hung_member", [0, 1])
def test_start_after_a_failed_cold_start(tmp_path, hung_member, has_new_disk):
    with EtcdCluster(tmp_path, LoopbackNetwork()) as members:
        members.start_all()
        members.append_entries(20)
        members.kill(*members.members)
        members.start_all()  # All logs are now equal, so etcd:0 is the next seed member.
        members.kill(*members.members)
        fail_cold_start(members, hung_member)
        if has_new_disk:
            members.replace_disk(hung_member, "empty")
        members.start_all()
        assert len(members.check_log()) == 20
