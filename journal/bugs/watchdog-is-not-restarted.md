# A dead watchdog was not replaced

- **Found by** reading the code (a model), and then shown on real processes.
- **Showed as** incomplete events: once the watchdog had been killed, a later kill of the launcher ended the readouts at once.
- **Cause.** The launcher reaped the watchdog like any orphan, and started no other.
- **Fix.** It starts a new one, at most once a second. The tests that simulate a power cut now pause the launcher before they kill the two.
- **Test.** `test_keep_readouts_of_killed_launcher_after_its_watchdog_was_killed`.
- **Cost.** None.
