# The first vetoes after a late resume hid the end of its dead time

- **Found by** a tester (model): `late_resume_by_restarted_trigger_inflates_recorded_fraction`. It is a gap of [an earlier fix](late-resume-is-partly-missing-from-recorded-fraction.md).
- **Showed as** too high a recorded fraction: up to 1 s of each late resume was in neither the vetoes nor `uncounted_time_s`.
- **Cause.** `PauseClassifier` took all dead time of a chunk with a veto as counted. A restarted trigger node resumes the hardware before it has credit, so some vetoes share the chunk with the end of the outage.
  And if one long reading held both the missed resume and vetoes, these were spread over all its chunks, which hid the whole outage.
- **Fix.** Each chunk carries the inactive time in which its vetoes can have occurred: from the first reading with a veto on, without the time that the hardware has measured as paused. The dead time before that is uncounted.
- **Not built.** Dividing the vetoes by the offered rate would need no readings, but that rate is unknown at the start of a run, and may change during a pause.
- **Test.** `LateResume.*`.
- **Cost.** None. Without `get_paused_time`, a single reading that spans the missed resume and later vetoes still cannot be divided.
