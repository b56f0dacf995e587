# The backlog before a mask waits for a filter that cannot reach storage

- **Found by** a tester (model), in [an attack on the masks](attack-masks.md).
- **Showed as** no decided event for as long as the only filter that reached a masked readout could not reach storage.
- **Cause.** That filter's contact kept the backlog's timeout from starting, and the other filters get no events while the backlog needs the readout.
- **Fix.** While a filter probes a masked readout, it also probes storage, even if it is idle. If it does not reach two failure domains, it reports neither a contact nor a miss of that readout.
  So the backlog is given up only on the misses of filters that could store it, and it outlasts an outage of storage for all filters.
- **What failed.** The earlier attempt used the filter's blocked state, which exists only while it holds a batch. The source then alternated between down and up.
- **Tests.** In `SourceFailureRace`: `DecideBacklogBeforeMaskIfOnlyFilterWithoutStorageReachesTheReadout`, which was expected to fail, and `KeepBacklogBeforeMaskWhileNoFilterReachesStorage` against the opposite error.
- **Cost.** That backlog is stored as incomplete after `manager.source_timeout`. Each filter sends each storage node one probe a second while a backlog waits.
