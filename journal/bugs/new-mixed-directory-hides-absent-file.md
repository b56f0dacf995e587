# A file of another stream hides an absent file

- **Found by** a tester (model), readers part. Script: `readers/mixed_directory_hides_absent_file`.
- **Showed as** half the true rate, without an error.
- **Cause.** Any one file made a block present. A run's directory had the same fault in its tables.

## Fix

A block has `MISSING_FILES` unless each stream at the path has an intact file of it from the same cluster, and reading
the absent stream is an error. An export names its range of events in two attributes.

Rejected: giving that flag to the blocks outside an export's range. All readers must give equal tables.

**Test.** `test_omit_a_block_that_lacks_one_stream_of_its_directory`, `test_name_the_range_of_an_export`,
`test_count_no_stream_file_of_another_cluster`.

**Cost.** The tables open every file instead of one for each block. After moving one stream to tape, ask the directory of
another stream instead of the whole destination.
