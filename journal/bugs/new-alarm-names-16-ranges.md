# An alarm names only 16 ranges of nodes

- **Found by** reading: it is what [14-07-alarm-log-omits-node](14-07-alarm-log-omits-node.md) left open.
- **Showed as** `readout:0,2,...,30 and 1 more down`, after every second of 33 readouts was killed. An alarm promises to name its nodes.
- **Cause.** `format_nodes` bounds the message, and an alarm in the status has no other list of nodes.

**Open.** No fix was tried. The status could give each alarm's complete list beside the bounded message.

**Test.** `test_name_every_node_of_an_alarm` in `tests/cluster/test_known_tool_issues.py` is expected to fail.
It passes with 16 failed readouts.
