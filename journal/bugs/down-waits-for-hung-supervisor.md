# `talvik down` and `reload` wait for ever for a supervisor that hangs

- **Found by** a tester (model).
- **Showed as** no output and no exit, in spite of `--timeout`, while the supervisor was paused.
- **Cause.** Only the supervisor applied the timeout.
- **Fix.** The command fails once the supervisor has been silent for 15 s more than `--timeout`, or for 135 s without that option. The timeout counts only time without progress, so it is no deadline for the whole command. The watchdog, which waits silently, sends heartbeats, and the supervisor announces the time that killing its nodes may take.
- **Test.** `test_give_up_on_paused_supervisor`.
- **Cost.** `down` also gives up on a supervisor that is still starting its cluster after that time. A reload that was given up takes effect if the supervisor continues.
