# The pruned raw fragments of an open run were unreadable

- **Found by** a tester (model). Script: `pruned_raw_fragments_are_unreadable_during_run`.
- **Showed as** "read them at their destination" at the cluster, and "holds no complete transfer" there.
- **Cause.** The reader listed the raw files from the run's records, which arrive after the stop.
- **Fix.** Without records it lists the directory. A file's name has its source and checksum. It ends with an error, because it cannot know that no file is missing.
- **Rejected or left.** A list in each block's manifest would be a new format, for the same files.
- **Test.** `read_raw_fragments_without_the_records_of_their_run`.
- **Cost.** None.
