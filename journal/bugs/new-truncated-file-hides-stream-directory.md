# One truncated file makes its directory unreadable

- **Found by** a tester (model), readers part. Script: `readers/truncated_file_hides_stream_directory`.
- **Showed as** `dump` printing none of 480 intact events.
- **Cause.** Listing a directory opened each file with its index, and the first failure ended it.

## Fix

The listing reads only headers. A file with an intact header is a block with `MISSING_FILES`. Any other is an error of each
iterator whose range has events outside the known blocks, so the recipe treats it like an absent file.

**Test.** `test_read_past_a_truncated_file`.

**Cost.** None.
