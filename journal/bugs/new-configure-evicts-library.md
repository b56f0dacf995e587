# Eight `configure` commands delete the copy of the open run's library

- **Found by** a tester (model), exports part: `configure_evicts_library_of_open_run`.
- **How it showed.** Filters that restarted after eight builds at the library's path were `mismatched`, and the run stalled.
- **Cause.** A filter kept the eight newest copies, whether or not an older one was in use.
- **Fix.** The libraries of the manager's latest request rank as the newest: those of the open run, the next run, and a pending `configure`.
- **Rejected.** Keeping every copy would let the directory grow without limit.
- **Test.** `evict_only_copies_that_are_not_requested`.
- **Cost.** None.
