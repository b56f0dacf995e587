# `cp` over a selection's dependency changes the verdicts of the open run

**What this entry leaves open is fixed since: see [menu-by-command.md](../menu-by-command.md).**

- **Found by** a tester (model), selections part. Script: `selections/overwritten_dependency_changes_verdicts`.
- **Showed as** 164 of 7,065 events accepted instead of 707, while the ledger named the old build.
- **Cause.** A dependency is mapped from its file, and was identified only once, after `create`.
- **Fix.** Before and after each call of the plug-in, a worker compares each mapped build id, and a byte in a private page that a truncation
  discards. On a change it exits, and the event is not blamed. New workers then report the new build, so the filter is `mismatched`.
- **Rejected.** Anonymous copies of the mappings would keep the run going, but cost each worker the size of all dependencies. Build ids alone miss
  a library without one, and a `cp` of the same build, which resets its relocations and variables.
- **Second fix,** for a write without truncation that leaves the build id equal or absent. The worker also compares the file's modification time, which Linux
  sets before it changes a page; inotify reports only afterwards. A filter refuses a new worker whose files have another checksum than its first one's.
  `test_give_no_verdict_from_dependency_overwritten_without_truncation` shows both.
- **Open.** The menu still identifies a build by its id, as the manual says, so a filter that restarts accepts a patched file that has kept it. A checksum in the menu
  cannot tell a patch from a relocation: it would exclude hosts, and refuse replays, that work with 96d4b4e.
  `test_exclude_restarted_filter_whose_patched_dependency_has_the_same_build_id` is expected to fail.
- **The script changed.** Its description allowed `filter_mismatched`, but it compared only totals, which the events stored with `selection_error` at
  the stop exceed. After that alarm it now checks each event's outcome.
- **Test.** `test_give_no_verdict_from_overwritten_dependency`.
- **Cost.** Two `fstat` calls for each dependency and event, and a worker that calls `create` reads its dependencies whole; not measured. A run has dead time while every filter has the other build.
- **Open: a regression of the second fix,** found by a tester (model) of it. `votes/touched_dependency_stops_farm`: a `touch` restarts all workers at once, so
  events wait for one `create`. The tester proposed to accept the new time if the checksum is equal. That is unsafe: Linux sets the time first, so a write that has
  not yet changed a page has an equal checksum too, and sets no further time. The fix stays, because wrong verdicts are worse than a delay.
