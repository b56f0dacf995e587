# A misnumbered fragment hid the last event of a readout's gap

- **Found by** the simulator: seed 1587, `unrecorded loss`, after a change of timing.
- **Showed as** an event that lacked a source as `desynchronized`, with no gap record. The audit of a scenario calls such a loss unjustified.
- **Cause.** The readout missed that trigger while it restarted, but held the previous fragment under its number. A gap covered only the events without any fragment.
- **Fix.** A response that serves a wrong stamp for an event whose loss was expected extends its `gap_end` over that event.
- **Test.** `extend_gap_over_missed_event_whose_number_another_fragment_has`.
- **Cost.** None.
