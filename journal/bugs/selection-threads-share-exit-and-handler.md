# With `worker_threads`, `exit` and a child's crash count against healthy events

- **Found by** a tester (model), as a lead of the clients part.
- **Showed as** 3 timeouts in 900 events of a selection whose children abort. The `exit` was found by reading.
- **Cause.** A child process inherited the crash handler, which marked the parent's task as crashed. `exit` destroyed the static objects that the
  other slots still used.
- **Fix.** The handler writes only in the worker itself. A thread-local object of each slot ends the process before the static destructors run.
- **Rejected or left.** An `exit` in a thread of the selection itself, as in an asynchronous one, still runs the destructors.
- **Test.** `take_no_crash_of_a_child_process_for_that_of_its_event` and `run_no_exit_handler_beside_other_threads`. We did not reproduce the
  timeouts.
- **Cost.** After `exit` in such a slot, no `atexit` handler runs, and the log shows the exit status 1.
