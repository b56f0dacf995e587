# `talvik down` exited with 0 while nodes ran

- **Found by** a tester (model), in two forms: after a late mount of the data directory, and for the directory of a machine's second `[[host]]` table.
- **Showed as** "no cluster is running", while a storage node wrote to the directory that the operator was about to copy.
- **Cause.** `down` looked at one `launcher.lock` by its path, and took a failed open for "no holder".
- **Fix.** The launcher follows its data directory (see [the next entry](launcher-restarts-no-node-after-mount.md)). `down FILE` stops the launcher of every local table. In a directory without a launcher,
  a locked `node.lock`, or a lock that cannot be opened, is an error that names the process or the cause.
- **Why status 2.** The service's `ExecStop` repeats `down` for as long as it exits with 1, and no repetition helps here.
- **Deliberately unchanged.** After a launcher has stopped its own nodes, `down` does not look for nodes that were started by `talvik node`: those belong to their own service.
- **Tests.** `regressions/deploy/test_replaced_data_directory.py`, the first and the last two.
- **Cost.** None.
