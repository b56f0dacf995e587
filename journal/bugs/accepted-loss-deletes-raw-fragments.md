# An accepted loss deleted intact raw fragments

- **Found by** a tester (model).
- **Showed as** a whole raw batch declared lost and pruned after one flipped bit in each copy, even if another destination had it. The cluster's audit was then clean.
- **Cause.** The salvage covered only events, and a raw batch is one stored event. Its loss was recorded only at the destination.
- **Fix.** The storage nodes return the damaged payloads. The transfer merges them with the files of all destinations and servers, fragment by fragment, and the ledger's hash says whether the result is whole. Otherwise `HASH.lost` keeps the intact fragments at their offsets, so it is one more copy for a later merge. The ledger records the loss before any deletion, under block 999,999,999.
- **Rejected.** Marking the batch's own block: its fragments belong to other blocks, and the last batches have none. Returning only the intact fragments: their order is then ambiguous, and one that was sent with a wrong checksum is lost.
- **Test.** `RawSalvageTest`, and `test_raw_salvage.py`.
- **Cost.** A parameter of one HTTP route. No layout changes.
