# A worker's slow exit flags the healthy events of its other threads

- **Found by** a tester (model). Script: `clients/slow_worker_exit_flags_healthy_events`.
- **Showed as** a healthy event that timed out during the core dump of a worker of 2 GB.
- **Cause.** The filter charged time to the events of a process that was already dying.
- **Fix.** At the timeout it reads `/proc/PID/status`. If the process dumps core, has SIGKILL pending or has left its memory, the event is selected
  again. The process is still killed, so a hung dump holds no slot.
- **Rejected or left.** A forked worker is not examined. It has one event, which matters only if something else has killed it.
- **Test.** `charge_no_timeout_to_the_event_of_an_exiting_worker`. Only the script covers the reading of `/proc`.
- **Cost.** None.
