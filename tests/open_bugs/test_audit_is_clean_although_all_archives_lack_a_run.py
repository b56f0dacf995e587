"""`talvik audit --config` prints "clean" and exits with 0 although a confirmed run is on no node.

Trigger: both storage nodes are restored from a backup, as docs/guides/deployment.md (Disks)
describes, and the backup precedes run 2 (control: it follows run 2).
Expected: exit status 1, as `runs` and `good-blocks` give, because the accepted events of run 2 are
gone. Got: it audits run 1 only, and exits with 0. `--json` has "ok": true and no warning. A line on
standard error says that the result "may be outdated", although the command has read the managers'
sequence.
Cause: src/cli/data_options.cpp only prints the difference, and passes nothing to the audit.
"""

import json
import shutil

from namespaces import run_tool
from host_group import STABLE_SETTINGS
from run_support import take_run

STORAGE_NAMES = ["storage-0", "storage-1"]


def back_up_storage(cluster):
    cluster.down()
    for name in STORAGE_NAMES:
        run_tool("cp", "-a", cluster.data_directory / name, cluster.directory / name, check=True)
    cluster.up(STABLE_SETTINGS)


def test_fail_audit_if_all_archives_lack_a_run(cluster, has_fault):
    cluster.up(STABLE_SETTINGS)
    take_run(cluster)
    if has_fault:
        back_up_storage(cluster)
    assert take_run(cluster, 1500)["accepted"] > 0  # It lasts until the log is trimmed.
    if not has_fault:
        back_up_storage(cluster)
    cluster.down()
    for name in STORAGE_NAMES:
        shutil.rmtree(cluster.data_directory / name)
        run_tool("cp", "-a", cluster.directory / name, cluster.data_directory / name, check=True)
    cluster.up(STABLE_SETTINGS)

    result = cluster.call("audit", "--json", "--config", cluster.config_path, check=False)
    has_run_2 = any(cluster.data_directory.glob("storage-*/events/run-000002/*.tve"))
    assert has_run_2 or result.returncode != 0, json.loads(result.stdout)["audit"]
