# A run after `reload` records the old cluster file

- **Found by** a tester (model). Script: `clients/run_after_reload_records_old_configuration`.
- **Showed as** old parameters in `Run.configuration`, and a `replay --set selection.path.0...` that changed another path.
- **Cause.** The manager copied the text at its start.
- **Fix.** A reload gives the manager its old text with the members and the menu of the new file.
- **Rejected or left.** Recording the whole new file would be wrong after a SIGHUP, which ignores its other changes.
- **Test.** `take_only_the_members_and_the_menu_of_a_reloaded_file` and `test_record_the_reloaded_cluster_file`.
- **Cost.** Each node parses the file twice more in a reload.
