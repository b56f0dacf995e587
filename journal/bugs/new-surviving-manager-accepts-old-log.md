# A manager that outlived a cold start of etcd wrote to an old log

**Found** by a tester (model), maintenance part. Script: `maintenance/surviving_standby_accepts_old_log`.

**Symptom.** Two etcd machines were replaced while the third one's disk lagged. Its manager became active and forked the ledger.
`restore-log` then found `nothing to restore`.

**Cause.** A manager took its own start for the only cold start, so it judged the copied log by the witnesses of that time.
`restore-log` compared only the lengths of the log and the archives.

**Fix.** The seed member puts a random `cold_start_id` into the head. Every earlier compare-and-swap then fails, also that of an
active manager that was paused. A manager that reads a new id requests all witnesses again, and waits for them as at its own start.
`restore-log` replaces a log whose hash chain does not contain the end of the archives.

**Rejected.** Reading the key `seed` or etcd's cluster id: it does not stop a write that is already prepared.

**Tests.** `LogReplicaTest.claim_after_cold_start_only_with_new_witnesses` and `refuse_log_whose_cold_start_has_lost_an_unread_entry`,
`MemberStoreTest.reject_write_that_was_prepared_before_a_cold_start`, `test_replace_longer_log_that_lacks_an_archived_commit`.

**Cost.** 8 bytes in the head. A cold start under running managers now also costs a takeover, 3 s more if a storage node is absent,
and all commits while most storage nodes are.

**Limit.** `restore-log` cannot compare a log that is trimmed beyond the end of every archive, and leaves it.
