# `exit` in a selection's own thread flagged healthy events

- **Found by** a tester (model). Script: `exit_in_asynchronous_selection_flags_healthy_events`.
- **Showed as** 15 or more healthy events with `selection_error`.
- **Cause.** [The earlier fix](selection-threads-share-exit-and-handler.md) covered only the slots' threads. Elsewhere, `exit` destroyed the static objects under the other events.
- **Fix.** The worker defines `exit`, which ends a process with concurrent events at once.
- **Rejected or left.** An `atexit` handler runs after those that the selection registers later. A call within the C library, as by `err`, is still caught only on a slot's thread.
- **Test.** `run_no_exit_handler_beside_other_events`.
- **Cost.** Such a worker runs no `atexit` handler, and flushes no stream.
