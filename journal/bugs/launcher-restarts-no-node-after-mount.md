# The launcher restarted no node after a new disk was mounted

- **Found by** a tester (model).
- **Showed as** "cannot start readout:0: open logs/readout-0.log" for ever, in a log that the mount had hidden. Removing `logs/` did the same.
- **Cause.** The launcher created its lock, `cluster.toml` and `logs/` once, and used them by path ever after.
- **Fix.** When the path names another directory, the launcher locks that one and writes its cluster file there, as a start would. It leaves a directory of another cluster alone. It creates `logs/` before each start of a node.
- **Rejected.** Moving these files to `/run`: users and alarms name `DIR/cluster.toml` and `DIR/logs`, and an unprivileged user has no such directory on every system. A read-only data directory therefore still stops a start.
- **Tests.** `regressions/deploy/test_replaced_data_directory.py`, the first and the third.
- **Cost.** One `stat` in each pass of the launcher's loop.
