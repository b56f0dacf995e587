# A manager with a new address cannot take over the running nodes

- **Found by** reading: it is what [new-moved-standby](new-moved-standby.md) left open.
- **Showed as** a cluster that was not ready 10 s after the other two managers had stopped. As the procedure for a lost machine says, the other nodes had not restarted.
- **Cause.** A running node keeps dialing the old address, and a reload refuses a moved node.

**Open.** No fix was tried; `standby_cut_off` only reports it. The nodes would have to learn a manager's address at a reload.

**Test.** `test_fail_over_to_manager_with_new_address` in `tests/cluster/test_known_tool_issues.py` is expected to fail.
It passes if every host restarts.
