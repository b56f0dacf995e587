# A `prescale` is not inherited if `[selection]` was edited earlier in the run

- **Found by** a tester (model), connectors part. Script: `connectors/prescale_lost_after_edited_restart`.
- **Showed as** the prescale 100 instead of 1 in the next run.
- **Cause.** The command changed only the open run's menu. The edit still counted as newer, so the next run took the file alone.

**Fix.** The ledger orders the edit and the command. An edit during a run that has no MenuRecord yet gets a PendingEdit, with each
node's baseline. A `prescale` changes the ledger's menu and adds itself to that record, so it is inherited whether or not the edit prevails.
`EditDetector` measures a further edit or a revert against the record's baselines, and the manager commits either at once, which discards the prescales.

| Earlier attempt | Why it failed |
|---|---|
| The command records the edited menu | A menu needs its plug-in's paths, so it failed if the selection could start only after the stop. It also recorded an edit that only a minority had, so the majority's return counted as a newer one |
| A record with the prescales and the file's hash (undone) | A later edit took them too, and a run rejected every event. The hash omitted the plug-in's directory (`prescales/second_edit_keeps_prescale`), and a revert wrote nothing (`prescales/repeated_edit_keeps_prescale`) |

I rejected a MenuRecord without paths: a defective edit would then replace a configured menu even if it is reverted.

**Limits.** The ledger holds one pending edit. An edit or revert that at most half of the filters have leaves no record by itself, as in
[new-edit-detection.md](new-edit-detection.md). A command between runs by a manager that lacks the edit ends the record, and the edit counts from the
activation of a manager that has it.

**Tests.** In `MenuControllerTest`, all `inherit_*`, of which `inherit_prescale_if_the_edited_selection_starts_only_after_the_stop` and
`inherit_prescale_that_follows_a_recorded_edit` were expected failures; `count_vote_of_the_filter_that_got_a_pending_edit_late` and
`defer_prescale_until_a_new_manager_has_the_reports_of_the_filters`. `inherit_no_prescale_that_precedes_a_repeated_edit` now lets the manager write an
entry after the revert, as a real one does. It and the tests of a second edit with a failover and of absent filters fail if their part of the fix is removed.

**Cost.** A record type, with 11 bytes for each node. A `prescale` no longer waits for `create`. After a failover, it waits up to 3 s
unless most filters have reported the manager's file.
