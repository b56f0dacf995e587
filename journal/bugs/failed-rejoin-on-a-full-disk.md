# A rejoin that failed on a full disk made a cold start refuse that disk

- **Found by** a tester (model), in the [fix for earlier images](earlier-images-of-etcd-disks.md). No release has the bug.
- **Showed as** "etcd:2: its directory is not the disk on which it last ran" at a cold start, after etcd:2 had restarted on a full disk and etcd:1 had got a new one. etcd:0 had every entry.
- **Cause.** The supervisor recorded its rejoin in the log, and then failed to store that record on its disk. The disk thus looked like an earlier image of itself.
- **Fix.** The supervisor first writes the log's unchanged table of disks to its disk, and records the rejoin only if that succeeds. The rule of the cold start is unchanged.
- **Rejected.** Storing the raised record before the log has it. After a crash between the two writes, an image would carry the number of the next rejoin, and a replaced disk's record could outrank its successor's. Either can lose commits.
- **Not covered** (by reading). If the supervisor dies or the disk fills between the log's write and the next write to the disk, or the response to the log's write is lost, the disk precedes its record until the next attempt. Beside a new disk, a cold start then waits for `--renew`. That loses nothing.
- **Test.** `test_record_no_rejoin_that_a_full_disk_cannot_store`.
- **Cost.** One more synced write of a small file for each attempt to rejoin. No format changes.
