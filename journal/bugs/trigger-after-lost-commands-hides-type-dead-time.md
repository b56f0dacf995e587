# A trigger at the end of a command outage hid its type's dead time

- **Found by** a tester (model): `type_dead_time_is_too_short_after_lost_commands`. It is a gap of [an earlier fix](one-way-outage-hides-type-dead-time.md).
- **Showed as** a `dead_time_by_type` of 35% to 80% of the emulator's, in good blocks, after 20 outages of 0.6 s of the commands.
- **Cause.** `TypeCredits` took one grant as in force between two readings, so the type had credit up to its last trigger. But when the link returns, a new grant arrives and the type fires at once.
  If the first reading included that trigger, the whole outage was live. Also, the example's plug-in gave readings for its first 100 lost commands, which hid shorter outages.
- **Fix.** Between readings that are over 10 ms apart, a new grant may have arrived at any time in which the trigger node wrote. There, a trigger beyond the old grant proves credit only for its own instant.
  While the node hung or was down it wrote nothing, so the old rule stays for that time. The example's plug-in takes its counters only from a status that acknowledges a new command; the limit of 100 is gone.
- **Wrong guess.** I first judged every reading by the grant before its start. That adds one reading interval to each grant, and `MeasureRateOfTypeThatOftenReachesItsLimit` showed the bias.
- **Test.** `TypeDeadTimeInGap.*` and `UdpTrigger.GiveOnlyCountersThatAcknowledgeNewCommand`.
- **Cost.** The example's plug-in reports a trigger with the answer to its next command, up to 1 ms later. An outage of under 10 ms can still count as live time of the type.
