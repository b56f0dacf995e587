# `stall` blames the buffers while lost triggers wait for a readout

Found by a tester (model), substitutes part: `lost_trigger_wait_blames_readout_buffers`.

- **Showed as** the advice to enlarge `readout.buffer_size`, after the generator had lost its disk while a required readout was down.
- **Cause.** The diagnosis skips down readouts, because no event used to wait for one. Lost triggers now do.
- **Fix.** If no other fault is known, the status names the down readout for which the trigger is held.
- **Wrong guess.** That no filter has such an event yet.
- **Rejected.** The trigger's `busy_cause` names it too, but not during a pause.
- **Test.** `EvidenceRace.ReportDownReadoutAsCauseWhileLostTriggersWait`.
- **Cost.** None.
