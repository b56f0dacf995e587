# Each restart of a readout in an overload enlarges its buffer

- **Found by** a tester (model). Script: `readout_restarts_in_overload_grow_buffer`.
- **Showed as** a longest latency of 16 s instead of 3.8 s, after five restarts.
- **Cause.** A new process did not know how many of the fragments that it found were an outage's. It assumed all beyond a quarter of the base, and allowed a whole base on top of them.

**Fix.** The allowance and the usual count are in the buffer's memory, and so survive with the fragments. To assume that only the fragments beyond the base are an outage's would need no state,
but a restart within an outage would then stop the buffer's growth.

**Tests.** `OutageRace.ReadoutRestartsInOverloadUseNoExtension`.

**Cost.** 16 bytes in an unused part of the buffer. Zeros are valid, so the layout's version stays.
