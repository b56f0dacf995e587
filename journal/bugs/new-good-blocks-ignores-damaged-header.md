# `good-blocks` does not report a stream file whose header is damaged

- **Found by** a tester (model), coldstarts part. Script: `coldstarts/good_blocks_ignores_damaged_header`.
- **Showed as** a block or a run that was omitted without a message, with exit status 0.
- **Cause.** Since [one file no longer hides its directory](new-truncated-file-hides-stream-directory.md), only the event reader got those errors.

## Fix

The command lists the good blocks, names each such file once, and exits with 1.

Rejected: taking the run and the block from the file's name, which a user may have changed.

**Test.** `test_report_a_damaged_header_with_the_good_blocks`.

**Cost.** The file's run is unknown, so it is reported for any `--run`.
