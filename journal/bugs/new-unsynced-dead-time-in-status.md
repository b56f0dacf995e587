# An interrupted run ends before the dead time that the status has shown

- **Found by** the project's campaign (`run_campaign.py --crash --first-seed 122 --count 1 --duration 5`), after the fix of
  [10.1](10-01-commands-in-trigger-outage.md).
- **Shows as** a run with fewer vetoes than the status had, after an outage of the log and a restart of all nodes. No event, live time or rate
  is affected: the run ends earlier, and the status was true.
- **Cause.** Dead time is not recorded until a manager confirms that no pause covers it, but the status shows it at once.

**No general fix exists.** The status must show dead time and its cause while it lasts, also if the cause is the log or the trigger's disk.
If both hang, neither can keep the figure, and a power cut loses it. With a healthy disk, a second record of unclassified chunks would keep
all but the last sync interval. That was not built: it needs its own recovery, lineage and removal.

**Test.** `DeadTimeRace.KeepReportedVetoesOfLogOutageAcrossRestartOfAllNodes` is expected to fail.

What this entry leaves open is settled in [unmeasured-time.md](../unmeasured-time.md).
