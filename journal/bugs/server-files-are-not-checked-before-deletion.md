# A block was pruned, and a run retired, after an XRootD server had lost their files

- **Found by** a tester (model), as two finds.
- **Showed as** exit status 0 and "verified at root://..." without the stream files on that server. With `--allow-removed-files`, the operator then deleted the last copies.
- **Cause.** Before a deletion, the transfer checked only the server's `run.json`. Before a retirement, it checked only that each manifest existed.
- **Fix.** A job returns the size and modification time of each file whose Adler-32 it has compared on a server, and the receipt asks the server for them again, as it does for the files of a directory.
  A job whose file has changed is repeated. A retirement compares every block.
- **Tests.** `regressions/transfer/test_server_evidence.py`, the first two.
- **The first fix** asked for each checksum again in the receipt. A tester (model) showed that with 2 s for a checksum, receipts then expired, and five blocks took 105 s instead of under 30 s.
  The checksum now belongs to the job, as the read of a local file does, and is as fresh as the receipt.
- **Cost.** One request for each file before a deletion. In return, a stream file that the server already has is no longer read from the disk.
- **A test that hung.** The first test delayed block 0 by a directory at its manifest's path on the server. In 4 of 20 runs on a loaded host that block's job then never returned or reported an error.
  The likely cause is the server's checksum request for that directory, which has no timeout: the open bug of a hung server. The obstacle is now in the local directory.
