# Nothing verified the Adler-32 of a manifest

- **Showed as** a clean audit, and a prune, although a manifest had a wrong `adler32`. An archive that checks by this value would refuse the intact file.
- **Cause.** Only the CRC32C was compared. A malformed value, or a damaged key, passed as the manifest of an earlier release.
- **Why no test noticed.** `detect_and_repair_any_flipped_byte_of_a_manifest` only shows that a flipped byte changes the parsed manifest.
  An audit after each flip, run once, missed exactly the 15 bytes of each `adler32` member. It takes 38 s, so CI repeats only that member.
- **Fix.** The verification that the audit and the transfer share computes the Adler-32, so a transfer also repairs the manifest. Only an entry with the five members of earlier releases may lack it.
- **Rejected.** A second pass over the file: the verification uses direct I/O, so it would read twice. Adler-32 is two sums, and the reader's threads add their parts in any order.
- **Test.** `BlockTransferTest.audit_and_repair_any_flipped_byte_of_an_adler32_in_a_manifest`.
- **Cost.** One more checksum of the verified bytes; not measured.
