# A `cp` over a dependency flags healthy events

- **Found by** a tester (model). Script: `clients/copy_over_dependency_flags_healthy_events`.
- **Showed as** about 10 events with `selection_error` for each copy of an identical file.
- **Cause.** The truncation crashes the running workers before they check their files, and the filter charged each crash to its event.
- **Fix.** Every worker has a crash handler. If a file's stamp is new, it ends the worker by SIGKILL, which the filter counts as an interruption. The
  stamp now has the size, because a truncation discards the pages before it sets the time.
- **Rejected or left.** An exit without any charge could repeat an event without bound. A selection that replaces the handler, as ROOT does, keeps the
  old behaviour.
- **Test.** `select_event_again_after_a_crash_that_follows_a_write_to_its_file`.
- **Cost.** None.
