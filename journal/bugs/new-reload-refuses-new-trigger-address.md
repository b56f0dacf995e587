# A reload refused the new address of a host that also has the trigger

- **Found by** a tester (model), plans part. Script: `plans/reload_refuses_new_address_of_first_host`.
- **Showed as** refused reloads with advice about the order of nodes, and a run without events, after the documented change of an address.
- **Cause.** A reload took new hosts only for managers and etcd members, but the packaged layout has the trigger beside them.

**Fix.** It takes the trigger's too. For a readout or storage node, the refusal and the manual ask for a restart of every node.
`standby_cut_off` advises the reload, as the manual does.

**Rejected.** New addresses for every role: a storage node's failure domain may depend on its host.

**Test.** `test_fail_over_to_manager_with_new_address[5]`.

**Cost.** A host without a manager or the trigger accepts a mistyped address of the trigger.
