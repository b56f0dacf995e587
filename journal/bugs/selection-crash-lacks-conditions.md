# An event that crashes or hangs `select` is stored without its conditions version

- **Found by** a tester (model), as a lead of the clients part.
- **Showed as** an empty `conditions_version` of such an event.
- **Cause.** The version travelled only in the result.
- **Fix.** The worker writes it into the task before `select`, with a checksum, and the filter reads it when it fails the event.
- **Test.** `record_the_version_with_which_select_has_crashed`.
- **Cost.** A copy and a CRC of up to 127 bytes for each event of a selection with conditions.
