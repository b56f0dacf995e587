# `restore-log` succeeded without the storage nodes whose directories are elsewhere

**Found by** a tester (model), backups part: `restore_log_skips_absent_directories`.

**Symptom.** It restored sequence 159 of 361 with exit status 0, and the managers then refused the log.

**Cause.** It required the nodes of the given directory or cluster file, not those of the ledger.

**Fix.** It refuses a source that lacks a node which the ledger shows as up, or as holding batches. An empty
subdirectory stands for a lost disk, as does an absent one if the directory's `cluster.toml` has one host and all
storage nodes there.

**Regression.** The first form of that exception only checked that the storage nodes share a directory, not that it is
the given one. A tester (model), domains part, restored sequence 124 of 364 from a retired node's archive:
`restore_log_uses_retired_archive`. Test: `test_require_storage_node_that_the_cluster_file_places_elsewhere`.

**Rejected.** Requiring every node of the ledger: a retired node's directory may be gone. The ledger does not tell a
retired node from one that is down, so an absent node that is down and holds no batch is still not required.

**Tests.** `test_require_storage_node_whose_directory_is_absent`, and
`test_restore_without_the_directory_of_a_retired_node` for the opposite case.

**Cost.** Without such a `cluster.toml`, a lost storage directory must be created again before the command.

**Open.** The other archives may end before a down node has returned, so that it has the longest one.
`test_require_absent_storage_node_that_shorter_archives_show_as_down_and_empty` is expected to fail.
