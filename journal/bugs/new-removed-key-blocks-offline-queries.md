# Queries refuse a stored data directory because of its `cluster.toml`

- **Found by** a tester (model), operator's tools part. Script: `backups/removed_key_blocks_offline_queries`.
- **Showed as** exit status 2 from `runs`, `log`, `good-blocks` and `event`, on a directory of cbf6d5c with a key that no longer exists, and on a
  backup without its credentials. `audit` and `summary` read both.
- **Cause.** These commands loaded the file as one that is to be run, before they had decided to read only files.
- **Fix.** That decision uses the file as a record. Only a query of a running cluster loads it fully.
- **Test.** `test_query_a_directory_with_a_removed_key_and_without_its_credentials`.
- **Cost.** None.
