# An automatic mask covers the backlog of a readout that only the managers miss

- **Found by** a tester (model), holds part. Script: `holds/mask_covers_backlog_of_disconnected_readout`.
- **Showed as** 1,247 events that were rejected without fragments that a working readout held.
- **Cause.** `get_held_end` needed a connection between the manager and the readout, although the filters pull the fragments.
- **Fix.** A filter's contact since the readout's last report counts too. A new manager that has no report begins the mask after the events that have fired.
- **That alone stalled the run.** A readout that restarts in the partition holds nothing, answers the probes, and never learns that its source is down.
  So it let the backlog's requests wait for good. A filter now gives up a down, probed source for a block once the readout says that it waits for a fragment.
- **Rejected.** Repeating the waiting requests without `may_wait` would discard a response that a connection may still be writing into the event memory.
- **Tests.** In `SourceFailureRace`: `MaskAfterHeldFragmentsAlthoughManagersMissTheReadout`, and for the stall `DecideBacklogIfReadoutThatManagersMissDiesOrRestarts`.
- **Cost.** If such a readout dies, the backlog before the mask is stored whole as incomplete instead of selected.
