# A failing filter was never excluded from a backlog

- **Found by** a tester (model). Script: `failing_filter_flags_backlog_of_stopping_run`.
- **Showed as** 1,800 of 4,500 events of a stopping run with `selection_error`, from one filter of eight.
- **Cause.** Each phase of a suspension counted only the events from the next fresh one on, and a backlog lies below that.
- **Fix.** While no trigger fires, the phases count from the backlog's next event.
- **Rejected or left.** Counting the backlog beside fresh events would compare a filter's errors on one set of events with the others' successes on another.
- **Test.** `ExcludeFailingFilterFromBacklogOfStoppingRun`.
- **Cost.** None.
