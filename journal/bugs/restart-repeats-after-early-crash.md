# A node whose new process exits early is restarted again and again

- **Found by** a tester (model).
- **Showed as** minutes of dead time, with a source whose first `create` after a restart fails.
- **Cause.** The manager noticed a crash only after a report of the new process. The supervisor's replacement looked like the old process, and got the request again.
- **Fix.** Only a process that has passed the check accepts a restart, and the step's nodes confirm their check until the step requests it. An unchecked process after that is a replacement, and fails the restart.
- **Rejected.** Committing each step before its requests would carry this across a failover, but changes a stored record. A new manager therefore restarts such a node once more.
- **Tests.** In `PlannedRestart`: `FailIfTheNewProcessCrashesBeforeItsFirstReport`, which failed before, and `RestartANodeThatHasCrashedBeforeItsStep`.
- **Cost.** Each step takes 100 ms longer, without dead time.
