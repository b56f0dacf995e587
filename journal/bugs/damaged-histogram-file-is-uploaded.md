# A damaged histogram file replaced its intact upload

- **Found by** a tester (model).
- **Showed as** exit status 0 of `transfer --run N`, and a block without sums on the server. No audit noticed.
- **Cause.** No manifest lists a histogram file, and nothing checked its own checksums before the upload.
- **Fix.** The upload and the audit of a destination verify each histogram file.
- **Test.** `test_upload_no_damaged_histogram_file`.
- **Cost.** None.
