# A flipped bit in `run.json` made the audit and the retirement skip missing stream files

**Found by** a tester (model), operator part: `operations/damaged_first_block_hides_missing_files`.

**Symptom.** `first_block` became 4, and the stream files of blocks 0 to 3 were lost. The audit passed, and the run was retired.

**Cause.** As in [5.12](05-12-damaged-manifest-path.md), a file without a checksum was trusted.

**Fix.** `run.json.claim/text` is a second copy of the text. `read_identity` takes the lower of the two values, so one damaged copy
cannot exempt a block. A directory without that copy still depends on `run.json` alone.

**Test.** `BlockTransferTest.audit_the_blocks_that_a_damaged_first_block_would_hide`.

**Cost.** One more small read for a run whose `first_block` is not 0.
