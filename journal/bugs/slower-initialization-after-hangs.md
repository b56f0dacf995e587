# A slower initialization after two hanging events flags healthy ones (open)

- **Found by** a tester (model). Script: `slower_initialization_flags_healthy_events`.
- **Showed as** 31 healthy events with `selection_error`. They are stored whole.
- **Cause.** While a slot's new workers keep hanging, only [each 32nd](../selection-runtime.md#initialization-or-a-hang) gets the full 10 s for an initialization in its first `select`.

## Why it stays

Take N events, each the first of a new worker, and two selections. One hangs on all of them. The other hangs on all but one, and needs 9 s to initialize itself in that call.
Until that call has run for 9 s, the filter sees the same of both. So to flag no healthy event, it must wait that long for *each* of the N, and the first selection then drains
11 times more slowly with the default timeout. That was the earlier design, and 150 hanging events had not ended after 400 s. The options below were examined on paper, and none was built.

| Option | Why not |
|---|---|
| Repeat an event that had the short time, with the full time or on another filter | In a series of hangs no worker is initialized, so each event costs the full time again |
| Hold such events until a later one shows the initialization's time | They keep the filter's credit, so no later event arrives |
| Initialize each worker with a saved event | If a service is down and every event hangs, so does that one |
| The full time for the 1st, 2nd, 4th and 8th worker | It only moves the bug behind more hanging events |
| Compare the system calls in which two workers wait | A spinning hang and an initialization that computes look alike |

A selection that initializes itself in `create` is not affected. An exact fix needs the selection to say when its initialization has ended, which is a new interface.
