# An alarm names only 16 ranges of nodes

- **Found by** reading: it is what [14-07-alarm-log-omits-node](14-07-alarm-log-omits-node.md) left open.
- **Showed as** `readout:0,2,...,30 and 1 more down`, after every second of 33 readouts was killed. An alarm promises to name its nodes.
- **Cause.** `format_nodes` bounds the message, and an alarm in the status has no other list of nodes.

**Fix.** An alarm's message lists all its nodes. Its entry in the log has at most 1,024 bytes, so a longer message loses its middle
there, and keeps its condition.

**Test.** `test_name_every_node_of_an_alarm`. `DiagnosisTest.group_alarms_of_large_cluster` now expects all 749 nodes.

**Cost.** About 3 kB of text if every second of 1,500 filters fails.
