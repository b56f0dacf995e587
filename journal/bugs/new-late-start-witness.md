# A readout that hears of a start late shortens the run clock

- **Found by** a tester (model), hardware part, by reading. It has no script.
- **Showed as** a run clock that omitted 0.7 s of dead time, in the simulator. Every readout got the start 0.7 s late, and the trigger
  and the managers then restarted.
- **Cause.** `StartWitness` counted from the arrival of the status, however long that had waited.
- **Fix.** The readout follows the manager's clock by the `send_time` of each status, and dates the start from the sending.
- **Test.** `RunClockRace.CountTimeInWhichReadoutsHadNotReadTheStart`.
