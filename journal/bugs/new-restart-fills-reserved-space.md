# A restart below the reserve filled the disk with a temporary ledger file

**Found** by a tester (model), volumes part. Script: `volumes/restart_fills_reserved_space`.

**Symptom.** A storage node with less free space than its last ledger file had no free byte after a restart, and archived nothing.

**Cause.** A start writes that file anew, because after a failed sync the page cache can hold bytes that the disk lacks. That needed
space for a second file, and a failure left the temporary file.

**Fix.** On a full disk, `replace_ledger_file` removes the temporary file. If no existing byte changes, it then writes all bytes in
place, and syncs the file and its directory.

**Rejected.** A sync without the write: it skips clean pages. A repair of different bytes in place: an interruption would mix two versions.

**Test.** `StorageNodeTest.archive_after_restart_without_space_for_second_ledger_file`.

**Cost.** One more read and write of the file on a full disk.

**Limits.** A copy-on-write file system, and the repair of a damaged file, still need space for a whole ledger file.
`StorageNodeTest.archive_after_restart_on_nearly_full_copy_on_write_disk` is expected to fail.
