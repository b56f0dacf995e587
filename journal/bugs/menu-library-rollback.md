# A library's rollback drops the streams and prescale of a path

- **Found by** a tester (model). Script: `clients/library_rollback_drops_streams_and_prescale_of_path`.
- **Showed as** a path without its stream and with the prescale 1, although the unchanged cluster file gave it both.
- **Cause.** Each `apply` built the menu from the previous one, and dropped the settings of the paths that the library lacked.
- **Fix.** Every menu is the declared table, resolved against the library, with the ledger's prescales on top (`set_prescales`). A library that lacks
  a declared path is refused. The prescale of any other missing path waits in `MenuOrigin::absent_paths`. The ledger does not have the table of a
  configured menu, so there the paths with streams count as declared.
- **Rejected or left.** Refusing every library that lacks a prescaled path needs no new field. But `up` would then fail for a prescale that only a
  running cluster can reset.
- **Test.** `refuse_library_that_lacks_a_declared_path` and `keep_prescale_of_a_path_through_a_library_without_it`.
- **Cost.** A list in each MenuRecord, which counts against the size limit of a menu.
