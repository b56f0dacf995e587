# 15.2 Recovery takes longer than 1 s (open)

**Found by** the project's own measurements: 5 to 6 s on 84 machines, 1.1 s on one host, and up to 3.8% of late events between failures.

**Not fixed, and the cause is unknown.** The measurements were not repeated: they need 84 machines or an idle host. One run of the farm
simulator (`whole_farm.toml` with `tunnel_rate.toml`, the active manager cut off) had late events for 1.0 s, so it does not show the 5 to 6 s.

**Tests.** `test_whole_farm_recovers_within_a_second_after_all_managers_return` once took 1.2 s, and now passes.
`test_whole_farm_on_stalling_machines_recovers_within_a_second_of_a_manager_failure` is expected to fail: with `tunnel_steal.toml`, seeds 1, 2 and 3 took 1.0, 1.3 and 1.3 s.
On 15 filters, no failure of a manager, a readout or the trigger took over 0.4 s.

**No test shows the 5 to 6 s or the 3.8%.** A simulated run with `one_host.toml` had no late event between two failures.
