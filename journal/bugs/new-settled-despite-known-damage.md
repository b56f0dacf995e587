# `settled` is true while the scrub knows of damage that it cannot repair

- **Found by** a tester (model), storage part. Script: `disks/settled_despite_known_damage`.
- **Showed as** `settled` without `single_copy`, while a batch was damaged on a disk too full to rewrite its file.
- **Cause.** Such damage only zeroed `checked_sequence`, which `settled` does not read.

**Fix.** The node reports at least one missing batch, which ends `settled` and raises `single_copy`. No other node
takes the copy over: the repair still waits for free space.

**Test.** `DiskFaultTest.count_damage_that_the_scrub_cannot_rewrite_as_missing`.

**Cost.** The count is a lower bound, and is 1 also if the damage lies between two batches.
