# A manager with a new address cannot take over the running nodes

- **Found by** reading: it is what [new-moved-standby](new-moved-standby.md) left open.
- **Showed as** a cluster that was not ready 10 s after the other two managers had stopped. As the procedure for a lost machine says, the other nodes had not restarted.
- **Cause.** A running node keeps dialing the old address, and a reload refuses a moved node.

**Fix.** A reload takes the new host of a manager or etcd member, and the nodes dial it from then on. Managers and etcd supervisors
keep their clients' addresses, so they refuse a move that concerns them, and need the restart that the procedure already had.

**Rejected.** Announcing addresses on the wire: a manager with an outdated cluster file could then redirect all nodes.

**Test.** `test_fail_over_to_manager_with_new_address`. It now reloads the other hosts, whose nodes read a copy of the cluster file.

**Cost.** The procedure has a further step. `standby_cut_off` rises if it is left out.
