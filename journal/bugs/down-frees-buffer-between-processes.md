# A supervisor frees a buffer between two processes of its readout

- **Found by** a tester (model).
- **Showed as** a `talvik down` with exit status 0 right after a readout's crash, or as a supervisor that had waited since SIGTERM and stopped at that crash. Every buffered event became incomplete.
- **Cause.** The supervisor asked only `run.lock`, which a living process holds. The buffer outlives the process, and the lock does not.
- **Fix.** The need is now stored where the fragments are: the last byte of the buffer file is a flag that the readout keeps with its lock. The supervisor reads the flags of all its buffers.
  No process clears the flag of a readout that stays down, so a confirmed status overrules it: the run has ended, or the source is down and either masked or without undecided events.
- **Wrong at first.** The supervisor asked for the status only when it was to stop. A tester (model) stopped the managers first, after the run, and `down` refused. The supervisor now polls while
  a readout with a flag stays down, and clears the flag at the run's end (`test_stop_host_of_dead_readout_after_the_run_and_the_managers`).
- **Rejected.** A lock that the supervisor takes when it reaps the readout: the kernel releases the old lock before that, and the supervisor cannot tell whether that readout had held it.
  The flag alone does not suffice, because the watchdog holds no buffer.
- **Test.** `test_down_refuses_buffer_without_process_until_the_run_has_ended` in `tests/cluster/test_readout_protection.py`. It failed before.
- **Cost.** If a readout has died in a run, and the managers stop within 0.5 s of that run's end or earlier, `talvik down` on its host needs `--force`. The buffer file has a trailer.
