# A cut link to the manager discards desynchronized fragments

- **Found by:** a tester (model).
- **How it showed:** A front end missed a trigger while its readout was cut from the managers. None of about 30 fragments with another stamp was saved.
- **Cause:** The manager sent `RawRequest` once, without an acknowledgement. The release after the reconnection freed the fragments.
- **Fix:** The ranges are part of each release until the readout acknowledges them, and the ledger's state has them for the next manager. `RawRequest` is gone. See [raw-credit](../raw-credit.md).
- **Test:** `SaveDesynchronizedFragmentsOfReadoutThatMissesTheirCommit`, also with a restart of all managers and of the readout; `missing_event_tracker_test`.
- **Cost:** Up to 32 KiB in a checkpoint of a run with incomplete events.
