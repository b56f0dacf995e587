# The wait after a cold start is charged to a healthy manager

- **Found by** a tester (model), in the final history check.
- **Showed as** 2.7 s of dead time on `manager:1`, while the managers waited for a suspended storage node after a restart of all etcd members.
- **Cause.** The trigger named the last active manager while none was active, and no manager told it what they waited for.
- **Fix.** See [unmeasured-time.md](../unmeasured-time.md#blame). **Test.** `test_charge_wait_after_cold_start_to_hung_storage_node`.
