# An edit that moves the library and a file together is not noticed

- **Found by** a tester (model). Script: `clients/new_release_directory_is_ignored_by_hash_collision`.
- **Showed as** runs with release v1 after the cluster file named v2, although `reload` and `apply` succeeded.
- **Cause.** The table's hash was the XOR of two CRC-64 values. A CRC is linear, so equal changes at equal distances from the two ends cancelled.
- **Fix.** One CRC over the encoded table. The ledger needs no flag for it: an origin whose hash is the old function of the present table counts as
  unedited, and the next MenuRecord has the new hash. For a menu from the cluster file, the recorded library must also be the table's, so a ledger
  that the collision has hit shows its edit.
- **Rejected or left.** Changing the function alone would make every upgraded cluster look edited, and `up` would reset its prescales. Beside a
  configured menu, the old hash cannot show a collision that precedes the first MenuRecord of version 7.
- **Test.** `notice_equal_edits_of_the_library_and_of_a_file`. Two older tests derived the old hash from the product's function, and now have their
  own copy of it.
- **Cost.** `selection_hash` in the status has other values.
