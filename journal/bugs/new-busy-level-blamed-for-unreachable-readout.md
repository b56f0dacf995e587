# Hardware with a busy level is blamed for a readout that the trigger cannot reach

- **Found by** a tester (model), holds part. Script: `holds/busy_level_blamed_for_partitioned_readout`.
- **Showed as** 11.8 s of dead time on `hardware`, and a false `trigger_device_error`.
- **Cause.** The credit ends with the mask of a readout that grants none. Such hardware stops one margin earlier, so no hold begins, and the
  remaining credit made it look busy by itself.

**Fix.** If the lowest credit is that of an unresponsive readout, busy time is charged to that readout, and raises no error of the device. No limit changes.

| Rejected | Because |
|---|---|
| Begin the hold early | [It caused four bugs](new-busy-level-stalls-before-scheduled-unmask.md) |
| Let busy hardware pass the mask's end, as for a down readout | Those events would lack a required source |

**Test.** `SourceFailureRace.ChargeBusyLevelToUnreachableReadoutBeforeScheduledUnmask`.

**Cost.** The margin is unknown, so the hardware's own busy time in that state is charged to the readout too,
[within 1 s of triggers](new-stuck-hardware-charged-to-masked-readout.md) before the mask ends. The notice `readout_masked` still says
that the readout responds, which is true for the manager; the critical `busy` alarm says that it does not.
