# An XRootD server got the completion mark of another destination

- **Found by** a tester (model), as two finds.
- **Showed as** `complete.json` on a new server that had no block of the run, and as a run that could never end after a server was replaced.
- **Cause.** The upload copied the first directory's mark, and demanded every block whose manifest was there, also if its stream files had left.
- **Fix.** The mark follows from the server's own blocks. A block that neither side has is a gap: the transfer names it, and a retirement needs `--new-destination`.
- **Test.** `test_mark_a_run_as_incomplete_on_a_new_server`.
- **Cost.** None.
