# The dead time before a power loss of the hardware is omitted

- **Found by** a tester (model), hardware part: `check_promises.py --profile device+hardware+uneven --seed 7109`.
- **Shows as** a run that lacks 1.2 s of dead time. The trigger node hung, the hardware used its credit, the run was stopped, and the hardware lost power.
- **Cause.** Such a run ends with its last event. No node has a later reading, or the time of the power loss, so all have the same input
  if the power fails directly after that event. The events and the rates are not affected.
- **Rejected.** Dead time up to the stop would be right here, but in the other case it prolongs a run that the power loss has ended, beyond
  the hardware's own log. It would also have no vetoes and no block boundaries, and make the last block bad.
- **Test.** `HardwareDeadTimeRace.KeepUnreadDeadTimeBeforeStopAcrossPowerLoss` is expected to fail.

What this entry leaves open is settled in [unmeasured-time.md](../unmeasured-time.md).
