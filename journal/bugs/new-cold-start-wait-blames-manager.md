# Open: the wait after a cold start is charged to a healthy manager

- **Found by** a tester (model), in the final history check. Script: `histories/cold_start_wait_blames_manager`, which is expected to fail.
- **Showed as** 2.7 s of dead time on `manager:1`, while the managers waited for a suspended storage node after a restart of all etcd members.
- **Cause,** by reading. The trigger names the last active manager while none is active, and no manager tells it what they wait for.
- **Not fixed, and not attempted,** for lack of time.
