# A run stops without its unsaved raw fragments

- **Found by:** a tester (model). It was a recorded limit.
- **How it showed:** With one of two storage nodes down, a run stopped after `manager.source_timeout`, and 2 of 12 raw fragments were lost.
- **Cause:** Only a run whose count is a lower bound waited for the readouts without a timeout.
- **Fix:** Every run waits for a readout that reports raw fragments, or has not acknowledged an outcome that lacks it, unless it is masked, or is down and silent. See [raw-credit](../raw-credit.md).
- **Test:** `KeepRunOpenUntilRawFragmentsOfExactCountAreSaved`.
- **Cost:** Such a run stays open until a filter and two storage nodes work, or the source is masked.
