# The raw files of pruned blocks were trusted

- **Found by** a tester (model).
- **Showed as** three things. A file that was damaged in the buffer replaced the server's intact one. `transfer --run` succeeded although one was missing. A new destination could not retire a run whose last raw batches it never had.
- **Cause.** The end of a transfer uploaded everything under `raw/`, but verified only the unpruned files. The check before a retirement expected the batches beyond the last block everywhere.
- **Fix.** An upload compares the file with the hash in its name, and else accepts only an intact copy on the server. `--run` verifies the raw files of pruned blocks. A directory that began after the last block, and has no `raw/`, need not have those batches.
- **Test.** Three tests of `test_raw_salvage.py`.
- **Cost.** The upload at the end of a run reads each raw file twice.
