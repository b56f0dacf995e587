# `talvik runs` omitted the dead time of undecided blocks

- **Found by** a tester (model). Script: `runs_lists_no_dead_time_during_stall`.
- **Showed as** 0% dead time for an open run whose filters had stalled for most of its time.
- **Cause.** The list added only the closed luminosity blocks.
- **Fix.** The run's index keeps the pending blocks, with the class that the manager's state uses, and the list adds them.
- **Rejected or left.** Reading the trigger record, as `summary` does, would make the list slow.
- **Test.** `list_dead_time_of_undecided_luminosity_blocks`.
- **Cost.** None.
