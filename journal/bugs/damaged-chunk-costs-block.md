# One flipped bit cost the times of a whole block

- **Found by** a tester (model): `damaged_trigger_chunk_costs_times_of_whole_block`.
- **Showed as** 1,500 events without a time, after a bit had flipped in a chunk of 8 before the file was copied.
- **Cause.** Readers and storage nodes took a file without the committed checksum for missing. Only a restarted trigger salvaged chunks, and only of the open block.
- **Fix.** `TriggerIndex::parse_file` returns the intact chunks that the ledger confirms, and storage nodes copy such a file while there is no better one. See
  [block-witnesses](../block-witnesses.md#damage). The audit still fails, because times are lost.
- **Tests.** `DamagedFileTest.lose_only_the_damaged_chunk` flips a bit in each byte. `read_no_chunk_of_another_history` checks the limits.
- **Cost.** None for intact files.
