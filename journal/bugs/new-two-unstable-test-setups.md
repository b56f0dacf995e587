# Two tests whose setup failed now and then

Found by a full CI run on a loaded machine. Neither is a bug of the product, and no assertion about the product changed.

- `test_competing_writers_build_one_chain`: two supervisors found their ports in use. The holder was not identified. Two causes were
  possible, and both are gone: two tests could draw the same loopback subnet, which is now locked, and the fixed ports lay in the range
  from which launchers draw theirs. Wrong guess: that a launcher's port probe binds the wildcard address. It binds 127.0.0.1.
- `test_keep_both_copies_of_events_whose_commit_is_lost`: the test kills a cluster and lists the outcomes of its open run. If the kill
  leaves an undecided event before a decided one, `talvik outcomes` prints every row and exits with 1, as docs/data-access.md says.
  The test now accepts that one error, which a stopped run never gives.

Two later changes of the same kind:

- `test_give_backlog_of_records_again_to_second_successor` timed out once under load. Presumably unread statuses had filled its socket,
  so it now reads them before it sends a command.
- `test_report_block_with_selection_errors_as_bad_everywhere` exported the stream `incomplete` from the files of `physics`, which is now
  refused. It exports `physics`, and compares the same tables.

`test_resume_run_after_etcd_has_reached_its_quota` timed out once at a load of 180. Its manager had resigned, and a full etcd allows no takeover,
so there was no status with an alarm. The test now also accepts the error that names the quota, and a second case forces that state.
In another run etcd was full before `ctl start` had its confirmation. The test accepts that error too, and still demands that this run takes data.
