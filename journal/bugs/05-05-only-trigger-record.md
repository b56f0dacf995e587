# With `--allow-lost-trigger-record`, retirement deleted the only intact trigger record

**Found by** a tester (model), transfer part: `transfer/retirement_deletes_only_trigger_record`.

**How it showed.** The trigger files of a run were removed from `records/`, while the cluster had them. With
the option, the run was retired, and the latencies of all 828 events were gone.

**Cause.** The audit of the existing records ran with the option, so the damage was a warning and nothing
was replaced. Reading that code showed three more ways to lose a trigger file:

- Records that failed the audit for another reason were replaced as a whole, also their trigger files
  that the cluster no longer had.
- The replacement first removed the old directory, so a crash there lost such files too.
- The reader of the cluster's files skips a storage node that does not answer, so "down" counted as "lost".

**Fix.** The decision is made for each file. Records are replaced if the cluster has more of any trigger file.
The replacement takes over each file of which the old records have more, and is renamed into them file by
file. Before a retirement with a file still missing, every storage node that is not retired must answer that
it has no whole copy, also one that a stale cluster file lacks. A strict audit of the existing records, as the report proposed, would not suffice: the audit
also excuses lost files by itself after a scenario's disk fault.

**Tests.** `test_keep_each_trigger_file_that_exists_anywhere`, `test_retire_no_lost_trigger_file_with_a_stale_cluster_file` and
`test_retire_no_lost_trigger_file_while_a_storage_node_is_down` in `tests/cluster/test_verification.py`.

**Cost.** The trigger files of `records/` are parsed again. A run with a lost trigger file is not retired while
a storage node is down.

**Found later.** A tester (model), retirement part, showed two further inputs that delete the only intact file:
`retirement/retirement_keeps_placeholder` and `retirement/retirement_trusts_unmounted_disk`.
Both are fixed: [the first](new-retirement-keeps-placeholder.md) and [the second](new-unmounted-disk-confirms-loss.md).
