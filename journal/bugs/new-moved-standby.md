# A manager with a new address is no standby, and no alarm says so

- **Found by** a tester (model), operations part. Script: `operations/moved_control_host_is_no_standby`.
- **Showed as** a status without alarms, and no decision once the other two managers were paused.
- **Cause.** The other nodes still dialed the old address. The status covered only the connections between the managers.

**Fix.** The README says to restart every node. A standby that lacks a node's connection for 3 s reports its number of
connections every second. If that stays below the active manager's for 3 s, the alarm `standby_cut_off` names it. This also
covers a firewall or a route that separates a node from one standby.

**Rejected.** The census: it runs only while the active manager misses a node, and polls every node.

**Test.** `test_name_standby_whose_new_address_the_nodes_do_not_know`.

**Cost.** One small message a second between the managers, while a node is absent.

**Continued** in [new-moved-manager-cannot-take-over](new-moved-manager-cannot-take-over.md).
