# A discarded payload aborts a filter under AddressSanitizer

- **Found by** a developer (model), with scenarios/failures.toml on a build with AddressSanitizer and UBSan. It has no script.
  The demo's 35 processes had no report; nor had the other 442 of this run, and both audits were clean.
- **Showed as** `heap-buffer-overflow` in `recv`: 67,131 bytes for a buffer of 65,536.
- **Cause.** To discard a payload, `FrameReader` gave `recv` the scratch buffer with the length of the whole payload and `MSG_TRUNC`.
  Linux writes nothing for that flag on TCP, so no memory was damaged. But the call broke the contract that the sanitizer checks.

**Fix.** The call has a buffer of its own, and at most that buffer's length.

**Rejected:** to limit the length to the scratch buffer. A connection for fragments has a small one, so a discard would take many turns of the event loop.

**Test.** `FrameReaderTest.discard_payload_without_writing_beyond_the_scratch_buffer`.

**Cost.** 1 MiB of address space that is never touched.
