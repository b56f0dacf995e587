# After a change of manager, a silent retired node stores 0 bytes

- **Found by** a tester (model), storage part. Script: `disks/silent_retired_node_stores_zero_bytes`.
- **Showed as** `retired` with `stored_bytes` = 0, the sign that a disk may go, for a node with about 50 last copies.
- **Cause.** The lower bound of 2.12 existed only in the node. A manager that had no status reported the default.

**Fix.** The manager reports 1 until it has a status of that node.

**Test.** `StorageMonitorTest.report_zero_stored_bytes_only_after_a_status_of_the_node`.

**Cost.** A retired node that was emptied and stopped shows 1 byte after a change of manager.
