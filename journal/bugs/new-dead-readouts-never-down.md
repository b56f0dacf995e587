# Dead readouts are never declared down if most filters died with them

- **Found by** a tester (model), attacking the fix of [3.3](03-03-control-isolation.md), which caused it. Script:
  `sources/dead_readouts_never_down`.
- **Showed as** a run that could not stop, with 284 undecided events, after 3 of 4 readouts and 2 of 3 filters were lost.
  The last readout's fragments stayed in its memory.
- **Cause.** A manager that missed most readouts and most filters took itself for cut off, and ignored every filter's misses.
- **Fix.** It now accepts them if it still hears some readout, and the trigger misses the source too. As before, the
  filter must reach storage.
- **What stays.** If *no* readout is left and most filters are gone too, the events still wait. Giving up would store
  them without any fragment, whereas waiting saves all of them if it was a partition. They also wait while the trigger is dead.
- **Tests.** `DeclareReadoutsDownIfMostFiltersHaveDiedWithThem`. For the other direction,
  `KeepReadoutsUpIfOnlyTheTriggerReachesThemAndMostFilters` and `KeepReadoutsUpIfAllAreCutOffWithMostFilters`.
- **Cost.** Such a rack that is only cut off from all the rest looks the same as a dead one. After `source_timeout`, its
  fragments are given up, as those of a smaller rack are.
