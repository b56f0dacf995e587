# A kill during a compaction lost a fragment if the spill area was full

- **Found by** reading the code.
- **Showed as** an incomplete event after a readout's crash, although its fragment had been in the buffer.
- **Cause.** A fragment that moves over itself had its backup in the spill area. With no room there, it moved without one.
- **Fix.** The buffer has one chunk for that backup alone. A new process copies it back to the fragment's directory entry, so the chunk is free again before the next move.
- **Rejected.** No move without room: the compaction is what frees a slot for a request that waits. A backup that stays the fragment's only copy after a restart: the next move would again have none.
- **Test.** `BufferRecoveryTest.lose_no_fragment_to_a_kill_during_a_move_while_the_spill_area_is_full`. A read-only page ends the process in the middle of each of three moves.
- **Cost.** Address space for one more chunk, of which one fragment's size is touched.
