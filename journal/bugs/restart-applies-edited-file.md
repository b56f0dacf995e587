# A restarted readout applies an edit that costs its fragments

- **Found by** two testers (models).
- **Showed as** incomplete events after `talvik ctl restart` of a readout under `talvik-node@`, whose cluster file had an edit for later. A key that sizes the buffer made the new process clear the buffer
  without a message, as it did after a crash. With a key that nodes must agree on, the new process was refused, and the run stalled.
- **Cause.** The layout of the buffer came from the file alone, and nothing compared the file with the running process.
- **Fix.** The buffer file stores its sizes, and a new process keeps them while the [flag](down-frees-buffer-between-processes.md) says that a run needs the buffer. That covers a crash, and a release with other defaults.
  The check of a restart gets the running process's shared settings, addresses and a checksum of its secret, and fails on a difference.
- **Rejected.** Passing the old file's text to the new process would miss changed credentials and the defaults of another release.
- **Wrong at first.** An etcd member compared the addresses of all roles, although it follows no reload. A tester (model) showed that it then refused each restart after a manager's move.
- **Tests.** `test_keep_buffer_sizes_of_previous_process_while_a_run_needs_them` in `tests/cluster/test_readout_restarts.py` and `test_refuse_restart_of_node_that_would_not_return` in `tests/cluster/test_upgrade.py`, which both failed before, and `RunningSettings`.
- **Cost.** New sizes take effect only in a start that follows an exit between runs. An edit between a node's check and its step is not noticed.
