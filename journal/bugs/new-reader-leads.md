# A subscriber gets an event twice, and a relative path fails after `chdir`

- **Found by** a tester (model), readers part, without scripts.
- **Showed as** one repeated event from `subscribe`, and as a false report of a damaged ledger.
- **Cause.** Each filter that selects an event samples it, so a second attempt can repeat it. That follows from the code; the
  tester's run was not repeated. A `Run` opens its files on demand, by the path that it was given.

## Fix

A subscription ignores a sample of one of its last 60,000 events from the same storage process. A reader makes its path absolute.

**Test.** `test_yield_an_event_once_although_two_filters_sampled_it`, `test_read_after_a_change_of_the_working_directory`.

**Cost.** Up to about 15 MB in a subscriber. Errors name absolute paths.
