# One unreadable copy of the trigger record keeps the cluster unsettled

- **Found by** a tester (model) who attacked the fix of [6.6](06-06-replaced-trigger-host.md). Script: `witnesses/unreadable_trigger_copy_blocks_settled`.
- **Showed as** `settled: false` without an alarm, and no copy of any later run. The fix of 6.6 introduced it.
- **Cause.** The copier had one position for all runs, and tried the file at which it had failed for ever.

## Fix

An unreadable copy counts as missing and is replaced. The copier keeps the pending blocks of each run, so a failure delays no
other file. The alarm `trigger_record_uncopied` names a node that still lacks a file 5 s after the stop. It needs that delay
because every node lacks the last file for a moment.

**Test.** `test_replace_an_unreadable_copy`. It uses a symbolic link to itself, because root ignores file modes.

**Cost.** None in normal operation. A directory of copies that cannot be written keeps the alarm on until somebody repairs it.
