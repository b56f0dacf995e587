# A source that had failed to start delayed its process's restart by 1 s

- **Found by** a tester (model): `restart_of_process_with_failed_create_costs_a_second`.
- **Showed as** 1.1 s of dead time for `ctl restart` of a process with four sources, of which a masked one had failed in `create`.
- **Cause.** A readout asks for the hold of the trigger in its credit, and grants none until its source has started. It still waited for the confirmation, until its timeout, while the other sources held the trigger.
- **Fix.** A readout whose source has failed to start awaits no hold. One whose transition is merely pending still does, because it may yet read fragments.
- **Test.** `ReadoutTest.exit_without_hold_only_if_the_source_has_failed_to_start`.
- **Cost.** None.
