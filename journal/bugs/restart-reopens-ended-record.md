# A restarted trigger reopened an ended record, and the run never stopped

- **Found by** a tester (model): `trigger_restart_reopens_ended_record_and_run_never_stops`.
- **Showed as** a run that stayed `draining` and gained empty blocks, with hardware whose time goes on after STOP.
- **Cause.** The new process appended its readings after the chunk that had ended the run, and wrote no second end.
- **Fix.** After the end of the record, readings only drive the run clock and confirm the stop.
- **Test.** `BlockWitnessRace.StopRunAfterRestartAlthoughHardwareCountsTimeAfterStop`.
- **Cost.** None.
