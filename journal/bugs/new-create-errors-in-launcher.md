# The launcher missed a `create` that failed slowly, or with several lines

- **Found by** a tester (model), edits part. Scripts: `edits/multiline_create_error_hides_cause` and `edits/slow_failed_create_keeps_readouts_down`.
- **Showed as** exit status 1 with only the error's last line, and as readouts that stayed down after their device was ready.
- **Cause.** [The earlier fix](12-17-early-checks.md) searched the last line of the node's log, and only during the start-up, which lasts 1 s on one host of many.

**Fix.** The launcher tells its readouts and trigger to exit with 75 after a failed `create`. During the start-up that gives exit status 2.
After it, `talvik up` retries the node every 2 s outside the restart budget, and reports that once in `restart.window`. A stop does not
wait for those retries. A node logs any fatal error as one line.

**Rejected.** Using the node's status 2, which a wrong disk gives too. Ending the launcher after its start-up, or extending that until
`create` returns: the host's other nodes may be in a run, and `create` may hang.

**Tests.** `test_report_all_lines_of_create_error` and `test_retry_create_beyond_restart_budget`.

**Cost.** A node whose device never returns is started every 2 s until the launcher stops.
