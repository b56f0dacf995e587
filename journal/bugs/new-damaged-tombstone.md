# A flipped bit in a tombstone made a whole log unreadable

- **Found by** a tester (model), supervision part, by reading. It has no script.
- **Showed as** `the log in ... is damaged` on the only remaining disk, although every entry was intact.
- **Cause.** etcd's record of a deletion has no checksum. With a damaged key it deletes nothing, so a trimmed entry returns with a valid
  checksum. The scrub accepts it, and the cold start refused the log because that entry was out of sequence.

**Fix.** A supervisor that reads a directory drops the entries below the head's first sequence number. No manager reads those.

**Test.** `test_ignore_trimmed_entry_whose_tombstone_has_a_flipped_bit`.

**Cost.** None.
