# After a restart of the generator, a new readout skipped its unsent triggers

- **Found by** a tester (model).
- **Showed as** 6,000 incomplete events, when the trigger node and then a readout restarted in an outage of the managers.
- **Cause.** Only the old trigger process knew what it had sent.
- **Fix.** The generator sends only committed triggers. So a new process takes the end of those, from its first status, as the first unsent one.
- **Open.** A paused manager can commit the old process's last report before the new one has any status: `SendTriggersThatPausedManagerCommitsForKilledGenerator`.
- **Test.** `SendTriggersOfOutageAfterRestartsOfGeneratorAndReadout`.
- **Cost.** None.
