# A second edit that arrives by a rolling restart keeps an earlier `prescale`

- **Found by** a tester (model), edits part. Script: `edits/rolling_second_edit_keeps_prescale`. It came with the [PendingEdit](new-prescale-lost-after-edit.md).
- **Showed as** 0 of 1,127 events accepted instead of 113, without an alarm.
- **Cause.** Two edits that differ only in the plug-in's directory share their `file_id`. The selection started once half of the connected filters had
  the second edit, which did not count yet. So the manager recorded the first edit's menu and prescales, but with each node's current settings as its
  baseline. The remaining filters were then too few to count as an edit.

**Fix.** The menu of a pending edit keeps that edit's baselines, so the filters that have changed since still vote for the next one.
I rejected waiting until the filters agree: a dead or stale one would delay the record for good, and `start` has to record the menu anyway.

**Test.** `MenuControllerTest.inherit_no_prescale_that_precedes_a_second_edit_by_rolling_restart`, with the manager first and last.

**Cost.** A filter that was absent at the pending edit and has a directory of its own abstains, as after any other edit.
