"""The audit of a data directory still warns of a stopped, retired storage node.

Trigger: plain use. storage:0 is retired, a run is taken, and `talvik audit DIR` runs while the
node's directory still exists (control: `talvik audit --config`, which cannot reach the node).
Expected: no warning. Got: "storage:0: the ledger archive ends at sequence=...", for every later
run.
Cause: ArchiveAudit::check_archives (src/offline/audit/archive_audit.cpp) skips a retired node only
if it is unreachable.
"""

import json

from host_group import STABLE_SETTINGS
from run_support import take_run


def test_warn_of_no_retired_storage_node(cluster, has_fault):
    settings = {**STABLE_SETTINGS, "cluster.storage_nodes": 3}
    cluster.up(settings)
    take_run(cluster)
    cluster.write_scenario({**settings, "cluster.retired": ["storage:0"]})
    cluster.call("reload", "--data", cluster.data_directory)
    take_run(cluster)
    source = [cluster.data_directory] if has_fault else ["--config", cluster.config_path]
    assert json.loads(cluster.call("audit", *source, "--json").stdout)["audit"]["warnings"] == []
