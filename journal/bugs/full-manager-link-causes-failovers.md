# Healthy managers replace each other behind full links

- **Found by** a tester (model), with 400 filters at 10 kHz behind links of 13 Mbit/s: 9 to 15 failovers in 20 s.
- **Cause.** The writes to the log queued behind the farm's messages, and a standby took the unchanged log for a dead manager. The reports of each takeover filled the next link.

**Fix.** The queue is kept short, and a manager whose arriving messages show a queue [defers the takeover](../overload-of-manager.md). An overloaded manager also starts no census.

**Tests.** `test_control_limits.py`: the criterion `failovers`, and `test_manager_that_hangs_behind_a_full_link_is_replaced_within_two_seconds`.

**Cost.** A manager that hangs or loses power *during an overload* is replaced later by eight times its queue delay: about 0.5 s, and at most 8 s. One whose process exits is replaced at once, as before.
There is a new message, `TakeoverDeferral`.
