# A short stall stopped the generator for the rest of a control outage

- **Found by** a tester (model): `stall_of_generator_stops_it_for_rest_of_control_outage`.
- **Showed as** 6 to 8 s of dead time in an outage of 10 s, after the trigger node was paused for 200 ms.
- **Cause.** After a stall the generator waited for a status that rules out a pause, and no manager could send one.
- **Fix.** If the manager had been silent for 250 ms before the stall, it waits only 50 ms, for statuses that are already queued. It then goes on as it would have without the stall.
  A stall in the outage's first 250 ms still waits for a manager.
- **Test.** `OutageRace.ShortStallOfTriggerNodeDuringControlOutageCostsNoDeadTime`.
- **Cost.** None.
