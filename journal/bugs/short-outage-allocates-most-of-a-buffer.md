# A short outage in an overload allocates most of a second buffer

- **Found by** a developer (model), who asked why [a false outage of 500 ms](start-of-run-counts-as-outage.md) cost up to 11.6 GB.
- **Showed as** an extension of 36 kB for an allowance of 8 kB, with a base of 32 kB, in the simulator.
- **Cause.** With any allowance, a readout allocated until three quarters of a base were free. In an overload, the limit on the fragment count leaves that memory unused.

**Fix.** The free slots follow the free fraction of that limit, up to three quarters. An outage that begins with under a quarter of the base held allocates as before.

**Test.** `OutageDetectionRace.ShortOutageInOverloadAllocatesLittleMemory`.

**Cost.** None measured.
