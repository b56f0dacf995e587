# A restarted readout skips triggers that it was never sent

- **Found by** a tester (model).
- **Showed as** 5,500 incomplete events at 1 kHz, when a readout's process was down at the end of an outage of the managers of 6 s.
- **Cause.** The generator announces the triggers of such an outage only after their commit. It gave a returning readout the position of the first trigger whose time had not passed, whatever it had sent.
- **Fix.** The trigger node keeps the end of what it has sent on a closed connection, and the next process starts there, unless its source is down or masked. With hardware, a trigger that has fired is past, so nothing changes.
- **Rejected.** Starting at the end of the recovered buffer would also cover the triggers that the old process had received, but a plug-in could then get a trigger twice. Those triggers, one credit at most, are still lost.
- **Test.** `BroadcasterTest.restart_readout_at_first_unsent_trigger_of_generator`. It fails without the fix.
- **Cost.** None.
