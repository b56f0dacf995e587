# A restart of a readout loses its unsaved raw fragments

- **Found by:** a tester (model). It was a known issue.
- **How it showed:** A readout that was restarted while no filter worked exited after 1 s, and its raw fragments were never saved. A crash always lost them.
- **Cause:** The queue was on the heap.
- **Fix:** It is in the buffer that outlives the process. See [raw-credit](../raw-credit.md).
- **Test:** `KeepRawFragmentsAcrossPlannedExitWhileNoFilterWorks`, which was an expected failure, and `recover_same_batches_in_later_process`.
- **Cost:** Version 2 of the buffer's layout.
