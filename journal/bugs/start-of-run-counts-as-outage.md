# The start of a run counts as an outage

- **Found by** a developer (model), in the [saturated runs](../quiet-host-figures.md#the-final-figures) of `reference`.
- **Showed as** 6.7 to 12.0 GB/s, against 12.2 to 13.3 with `readout.outage_time = "0s"`. The readouts had allocated 2.5 to 11.6 GB for an outage, and the slowest run the most.
- **Cause.** The manager reports an outage for 500 ms after it finds no outcome and half of the filters silent. Between runs it surveys no filter, and 0 is half of 0.
  So the first 500 ms of each run were an outage, and an overload in that time extended the buffers.

**Fix.** Only an open run can be stalled.

**Wrong guesses.** I expected late statuses on the starved host. A count of the readouts' changes to an outage found none in nine runs, because this outage began before the first trigger.
The simulator's test of an overload passed, because its first run starts before the manager's first measurement.

**Test.** `OutageDetectionRace.OverloadFromTheStartOfTheRunUsesNoExtension`.

**Cost.** None.
