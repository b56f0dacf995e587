# An edit of the plug-in's directory during the upgrade is ignored

**What this entry leaves open is fixed since: see [menu-by-command.md](../menu-by-command.md).**

- **Found by** a tester (model), deletion part. Script: `deletion/edit_during_upgrade_is_ignored`.
- **Showed as** 12 of 1,101 events accepted by release-1, although the cluster file named release-2, which accepts 111.
- **Cause.** 96d4b4e recorded a configured menu with a hash of the file's settings that omits the library's directory.

**The loss is fixed, but the manager does not follow the edit.** I first claimed that no build could, and that was wrong.
"The file names A, `configure` names A, the file is edited to B" and "the file names B,
`configure` names A" leave the same checkpoint and the same file. The first must run B, and the second A. They also leave the same
ledger, unless a run started after the `configure`, as in the script: its RunStart has the file's text with the library's path. A second
reader (model) found that. Only the storage nodes' archives keep that record, and the manager does not read them.

**Fix.** If the two libraries differ only in their directory, and the ledger has no settings of version 5, the manager raises
`menu_invalid`, and refuses `start` and `prescale` between runs until a `configure` or an edit decides. An open run continues.
A first attempt only put a line into CHANGELOG.md, which saves no event.

I had also let the script accept that refusal. It demands the edit again, and is in `open_bugs.txt`.

**Not built.** The last run has no summary file, so `RunSummaryRequest` cannot fetch its RunStart. It would take a new request to the storage nodes,
a search of their ledger files, and a wait for the answer before `start`. That decides the case only if a run followed the `configure`, and the manager
that started it is active again, because hosts may have different directories. The refusal would stay for all other cases.

**Test.** `MenuControllerTest.refuse_start_if_ledger_version_4_cannot_order_two_releases`.
`follow_edit_of_the_directory_during_the_upgrade` is expected to fail. Unlike the script, it needs no build of 96d4b4e.

**Cost.** One `configure` after the upgrade, also for those who edited nothing. If the configured library has another file name,
the configured menu stays, as in 96d4b4e; CHANGELOG.md has that step.
