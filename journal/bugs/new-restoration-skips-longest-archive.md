# `restore-log` skipped the node with the longest archive

**Found** by a tester (model), maintenance part. Script: `maintenance/restore_log_skips_retiring_node`; the read error by reading.

**Symptom.** Outcomes that `talvik event` had returned from a retiring node became `incomplete`, and the managers refused the log
when that node returned.

**Cause.** The command skipped every node in `cluster.retired`, although such a node archives and serves outcomes. It also checked
only that the others list their files; the reader then skipped one whose last file it could not read.

**Fix.** The command checks the nodes that the reader has actually skipped. It may omit only a retired node that the ledger shows
as down and without a batch. A retired node that reports 0 stored bytes gets no more queries.

**Rejected.** No query to any retired node: its longer archive would still conflict with the restored log, and it may hold last
copies. An option to declare a node lost: an empty disk already does that.

**Tests.** `test_require_retired_storage_node_that_still_holds_events`, `test_use_no_other_archive_after_a_read_error`,
`ControlServerTest.query_no_empty_retired_node`.

**Cost.** For each retired node, the command reads the outcomes of all runs that are not pruned.

**Limit.** Between its last relocation and its report of 0 bytes, a retired node serves outcomes and is not needed. That includes the
wait for the copies of its trigger files. An outcome can change if all other archives lag then, and every etcd disk is lost.
