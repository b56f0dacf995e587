# A dependency that is replaced during `create` gives wrong verdicts

- **Found by** a tester (model). Script: `clients/dependency_replaced_during_create_gives_wrong_verdicts`.
- **Showed as** rejected events that the menu keeps, from a filter that had joined with the checksum of the right file and the code of the wrong one.
- **Cause.** The worker opened each library by its path after `create`.
- **Fix.** The worker maps the file that it has opened, and compares the inodes of both mappings in `/proc/self/maps`. It also compares the
  modification time of each linked library before and after `create`. On a difference it fails, and the filter starts another.
- **Rejected or left.** `/proc/self/map_files` needs a capability, and `fstat` gives another device than the mapping on an overlay or a subvolume. A
  write in place without truncation is missed if it precedes the end of `dlopen`, or hits a library that this `create` has opened itself.
- **Test.** `test_refuse_dependency_that_changes_during_create`.
- **Cost.** One read of `/proc/self/maps` for each `create`.
