# A stale standby replaces the menu after a partial deployment

- **Found by** a tester (model), automasks part. Script: `automasks/stale_standby_drops_prescale`.
- **Showed as** a run that accepted events of a disabled path. A standby had missed one edit of the plug-in's directory, and only the filters had a second one.
- **Cause.** An edit erased the old baselines. So the standby's file looked new, and together with the filters' change it counted as an edit.
- **Fix.** The list of baselines keeps the replaced hashes with their age. A manager without a baseline that has one of them is stale, unless a changed
  filter has a hash of the same age, which is a rollback.
- **Rejected.** To demand that a filter has the manager's hash would ignore real edits and rollbacks under a standby whose host has its own directory.
- **Open.** A directory that the ledger has never recorded cannot be told from such a host's copy of the filters' edit, so it still counts as that edit.
  `test_keep_menu_under_stale_manager_whose_directory_was_never_recorded` is expected to fail.
- **Tests.** In `MenuControllerTest`: `keep_prescale_if_manager_missed_an_edit_and_filters_have_another`, and against the rejected rule
  `adopt_edit_and_rollback_under_a_standby_with_its_own_directory`.
- **Cost.** Up to 256 entries of 11 bytes in each MenuGeneration and checkpoint. Older hashes are forgotten.
