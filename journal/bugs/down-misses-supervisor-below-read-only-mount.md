# `talvik down` exits with 0 while nodes run below a read-only mount

- **Found by** a tester (model).
- **Showed as** "no cluster is running", after a disk that the supervisor cannot write to was mounted on its data directory.
- **Cause.** `down` found the supervisor only through the lock file in the directory. The mount hides the old file, and the supervisor could not create a new one.
- **Fix.** Without a visible lock, `down` and `reload` look in `/proc` for a process that has locked a file that it opened at that path, and for which the path names the same directory. This also finds a supervisor whose lock file was deleted.
- **Rejected.** A socket that is named after the directory: a supervisor of an older release has none, and any user could take the name.
- **Test.** `test_stop_supervisor_whose_lock_a_read_only_disk_hides`.
- **Cost.** None. A user who may not stop the supervisor cannot find it this way either.
