# The end of a late resume is missing from the recorded fraction

- **Found by** `test_count_missed_resume_of_hardware_in_recorded_fraction`, in 2 of 4 runs of the suite on a loaded host.
- **Showed as** a recorded fraction of 38.3% in a run with 66.8% of dead time and no veto. `uncounted_time_s` lacked 0.16 s, exactly the dead time of the last luminosity block before the triggers resumed.
- **Cause.** `PauseClassifier` stopped adding uncounted time at the first chunk with a trigger or veto. That chunk can begin with time in which the hardware was still paused. The test's tolerance hid up to 5% of the run.
- **Fix.** The chunk with the first trigger adds its dead time too, unless it has a veto.
- **Wrong guesses.** The delay of the run's start, which load lengthens: it was already counted. A first fix added only the time that the device had reported as paused. It passed its unit test,
  and the cluster test still failed in 4 of 20 runs, because a reading that spans the resume reports dead time.
- **Test.** `UncountedTime.include_late_resume_up_to_the_chunk_of_the_first_trigger`.
- **Cost.** Dead time without a veto that follows the first trigger in the same chunk also counts as uncounted. That needs a rate of a few hertz.
