# A release freed a fragment that no trigger had verified

- **Found by** the project's simulator.
- **Showed as** a lost fragment of a source with `trigger_types` whose counter lagged while its readout missed the announcements. A crash of that readout did the same, without any lost disk.
- **Cause.** The fragment had the number of an event that the source does not answer. That outcome does not lack the source, and no filter asks for it.
- **Fix.** The buffer notes the events whose announcement it has missed, or that are released before it. Their release saves the fragment raw. The first such event is stored in the buffer's memory, in an unused directory entry, so a later process knows it too. A buffer of an earlier build has 0 there, which is the safe value.
- **Rejected.** Serving only verified fragments makes a cut link to the trigger node cost events. Requests that name the unanswered events would avoid the duplicates, but not after a crash.
- **Test.** `SaveUnverifiedFragmentsOfLaggingPartialSourceAfterCrash` fails in all 4 timings without the fix, and `SaveFragmentsOfLaggingPartialSourceThatMissesAnnouncements` in one. As an expected failure, the latter had also counted events that the source never answered. `RawChecker` no longer exempts the case.
- **Cost.** Such a fragment can be both raw and in its event. A crash of the readout leaves the few of the last milliseconds so.
