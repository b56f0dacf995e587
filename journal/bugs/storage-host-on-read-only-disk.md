# `talvik up` starts no node on a read-only data directory

- **Found by** a tester (model).
- **Showed as** "cannot use the data directory: Read-only file system" at each start, so the copies on that disk stayed unavailable, although a storage node can serve them from there.
- **Cause.** The supervisor opened its two lock files and each log for writing.
- **Fix.** On a host with a storage node, it opens existing lock files for reading. Such a descriptor allows only a shared lock, so it takes that and then checks that it is the only holder. A log on a read-only file system is discarded, with a message; this also lets a running supervisor restart its nodes.
- **Test.** `test_start_storage_host_on_read_only_disk`.
- **Cost.** Those nodes have no log. Two supervisors that start at the same instant may both refuse.
