# Raw fragments beyond 64 MiB are discarded although storage is healthy

- **Found by:** a tester (model).
- **How it showed:** A front end of 40 MB/s lost synchronization while the trigger node hung for 4 s. Thousands of fragments were lost without an alarm.
- **Cause:** The queue dropped fragments at its limit, and the release did not wait for it.
- **Fix:** The queue drops nothing. A held fragment keeps its credit until the queue has room, and the readout stops reading while the queue is full. See [raw-credit](../raw-credit.md).
- **Test:** `withhold_credit_of_missing_fragments_until_they_are_queued`, `hold_back_source_of_late_fragments_while_queue_is_full`, and `read_and_discard_flood_of_masked_source_while_queue_is_full`.
- **Cost:** Dead time instead of the loss.
