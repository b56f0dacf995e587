# A follower ignores every cluster file after a change that needs a restart

- **Found by** a tester (model), maintenance part. Script: `maintenance/follower_ignores_added_storage_nodes`.
- **Showed as** "no good copy" for the events on added storage nodes.
- **Cause.** It applied the nodes' rule for a reload against the file of its own start, although it outlives their restarts.

## Fix

It takes the nodes from any valid file that has at least as many storage nodes, as its own restart would.

**Test.** `test_follow_storage_nodes_that_are_added_with_a_restart`.

**Cost.** None. It keeps its credentials and the addresses of the managers and the trigger until it restarts.
