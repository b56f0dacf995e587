# After a power loss, an event without fragments ended the count

- **Found by** the project's simulator, and listed as a known issue.
- **Showed as** later events without outcomes, although all sources had their fragments.
- **Cause.** The driver counted the events that a readout or a filter knew of, but had no stamp for the last one. So no fragment could show that it was of a later trigger, and not of a counted one
  under a wrong number.
- **Fix.** The managers and the readouts know that stamp, and now supply it. The search goes on from there. If only a filter knows of N such events, the search goes on too, but its last N events
  stay uncounted, with their fragments saved raw: each counted event then still has a stamp of its own. The filters' reports have no stamps, and I did not add them. No test covers that case.
- **Test.** `EvidenceRace.CountAgreedEventsAfterAnnouncedOneWithoutFragment`, which was an expected failure.
- **Cost.** 16 bytes in `FragmentEvidence`.
