# One failed `create` keeps all sources of a process down

- **Found by** a tester (model).
- **Showed as** four sources that were declared down, and lost their buffered events, after a restart of their process. The device of one of them had failed, and that source was masked.
- **Cause.** The exception of one `create` ended the process, at each attempt.
- **Fix.** A stand-in takes the place of that source, reports the error as its health, and fails each transition. The process serves all its buffers, and stays while each such source is masked.
  Otherwise it exits for the supervisor's retry, as before: between runs at once, and in a run after two source timeouts, so that the manager can mask an optional source first.
- **Rejected.** Repeating `create` within the process: it may block, and would stall the healthy sources for longer than their timeout.
- **Tests.** In `tests/cluster/test_create_errors.py`: `test_run_other_sources_of_process_without_masked_device`, which failed before, and `test_retry_create_of_unmasked_source_in_shared_process`.
- **Cost.** In a run, a shared process retries after 14 s instead of 2 s. A masked source whose device has returned needs `talvik ctl restart` of its process, as its alarm says.
