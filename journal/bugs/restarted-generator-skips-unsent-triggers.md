# After a restart of the generator, a new readout skipped its unsent triggers

- **Found by** a tester (model).
- **Showed as** 6,000 incomplete events, when the trigger node and then a readout restarted in an outage of the managers.
- **Cause.** Only the old trigger process knew what it had sent.
- **Fix.** The generator sends only committed triggers. The manager tells a new process the highest committed count that it has sent to a connected predecessor, and the readouts may start there.
- **First version.** It took the count from the new process's first status. But a paused manager commits the old process's last report before that.
- **Open.** The same in a run that is stopping, which [looks like a restored log](restored-log-repeats-sent-triggers.md): `SendTriggersOfOutageIfRunStopsBeforeGeneratorReturns`.
- **Test.** `SendTriggersOfOutageAfterRestartsOfGeneratorAndReadout` and `SendTriggersThatPausedManagerCommitsForKilledGenerator`.
- **Cost.** 8 bytes in the trigger's status.
