# An unreadable file on the trigger's disk hides its intact copies

- **Found by** a tester (model) who attacked the fix of [6.6](06-06-replaced-trigger-host.md). Script: `witnesses/unreadable_trigger_file_hides_copies`.
- **Showed as** status 1 from `transfer` and `outcomes`, although both storage nodes had the file.
- **Cause.** `TriggerFiles` let the trigger's errors propagate before it tried a copy.

## Fix

It keeps the error, and throws it only if no copy is whole. If the trigger's files cannot be listed, the last copy must end the
run, and a missing copy is an error and not a lost record.

**Test.** `test_read_a_copy_if_the_trigger_file_is_unreadable`.

**Cost.** Nothing reports the trigger's unreadable file while a copy replaces it.
