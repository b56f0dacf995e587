# Without trigger records, an outage of all links shifted every later event

- **Found by** a tester (model): `link_outage_without_records_shifts_all_later_events`.
- **Showed as** 1,024 triggers without an outcome and no incomplete event, after 0.4 s without fragments from front ends with 10-bit counters. Each later event had the fragments of the trigger one period later.
- **Cause.** A readout learned its source's position only from the stamps of trigger records. Without them, `reference_event` stayed at the gap, and all sources numbered their fragments one period low.
  The trigger node accepts a count without a record only once a fragment supports it, so the wrong numbers became the count.
- **Fix.** Each `EvidenceRequest` carries a recent event and a time by which it has fired, from the trigger counter. The readout uses these pairs like stamps, as a lower bound of a fragment's number.
  The managers cannot relay them, because the count that they hear waits for the fragments.
- **Why not the raw counter.** A jump by a whole period would move the front ends' numbers with it, and their fragments would then confirm events that never fired.
  `CountEstimator` therefore adds up only those increments that the rate allows. The pairs are kept apart from the true stamps, which must match a fragment exactly.
- **Test.** `UnrecordedCounterRace.*`.
- **Cost.** 16 bytes in each `EvidenceRequest`.

## Still open: the links return while the trigger node is out

Then no pair exists, and the fragments get numbers that are too low until the node returns. Later fragments are right. Those in between are coherent events under the number of an earlier trigger.
`KeepNumbersIfLinksReturnWhileTriggerIsDown` is the expected failure.

- **Tried.** When the readout corrected a fragment, it also moved the consecutive ones before it to the raw queue, so that their events would be incomplete, as they are with records.
  The simulator still found wrong fragments in 6 of 8 cases. After a restart, the hardware is held until the count is settled, so no fragment comes to show the error in time. I removed it.
- **Next.** After a gap of 0.2 s without a pair, a readout would have to withhold its fragments from filters and evidence until a pair lies between two of their stamps, and otherwise renumber them in its buffer.
