# After a stall of the trigger node, a failed readout's dead time is charged to the trigger

- **Found by** a tester (model), records part. Script: `records/trigger_stall_hides_readout_dead_time`.
- **Showed as** 2.7 s for `trigger:0` after a stall of 0.7 s, while a readout was paused for 4 s.
- **Cause.** For 2 s after a stall, every hold was taken for readouts that reconnect.

**Fix.** That applies only while most required readouts have granted no credit since their connections closed. One closed connection
is not enough, because a killed readout has one too. The script now gives the trigger 1.0 s: the stall, and the 0.3 s in which all evidence is out of date.

**Test.** `SourceFailureRace.ChargeHoldToReadoutAfterStallOfTrigger`, with a paused and a killed readout.

**Cost.** A readout that reconnects later than most is charged for the difference. If most readouts die during the stall, they look like
readouts that reconnect, and up to 2 s are still charged to the trigger.
