# A guess about a down readout decides which fragments a lost trigger costs

- **Found by** a tester (model), probes part. Scripts: `probes/rejected_probe_discards_held_fragments` and
  `probes/host_name_prevents_exit_probe`. The readout that hangs or has no power was a known issue.
- **Showed as** about 100 events without two fragments that readouts held, or 147 events without their healthy sources.
- **Cause.** The generator has lost its disk, a working readout still needs a counted trigger, and only a readout that is down may know it.
  A new stamp discards that readout's fragment, and no stamp loses all others. A connection attempt chose between the two losses. A packet
  filter made a live readout look exited, and a name lookup or a machine without power did the opposite.

## Fix

The trigger no longer chooses (`Trigger::recover_announcements`). It passes on the events before the first such trigger, and the others wait
until the readout answers, with the original or as a new process. The trigger is held for that readout anyway. The exit probe is removed.

If the source is masked or the run ends, the trigger gets a new stamp once all earlier events are decided, so when the event would be built
without the readout in any case.

| Rejected | Why |
|---|---|
| Repeat the probe, and ignore ICMP errors | A rule that sends a TCP reset, and a machine that does not answer, would remain |
| Let all lost records wait | Events that the working readouts know would stay in memory instead of being stored |
| Draw the times again from the seed | They also depend on the vetoes, and a plug-in need not be deterministic |

**Tests.** `EvidenceRace.AnnounceLostTriggersOfGeneratorWhileReadoutHasNoPower`, formerly an expected failure, with a return, a mask and a stop.
The simulator's `lost stamp` has lost its excuse `silent_sources`. It and `unjustified loss` count a restart only for the events before the
readout's first credit, and the latter no longer excuses a healthy source because another one was excluded.

**Cost.** The waiting events have no outcome until the readout returns, its source is masked, or the run ends. After a mask, the dead time
lasts until the earlier events are decided.
