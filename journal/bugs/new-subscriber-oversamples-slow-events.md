# A subscriber gets too many events whose selection is slow

- **Found by** a tester (model), clients part. Script: `exports/subscriber_oversamples_slow_events`.
- **Showed as** a path that fires on 20% of the events, and had 55% of the sample, because its selection takes 1.5 s. No fault was needed.
- **Cause.** The storage node requested events ahead of the decided position, which the slowest event holds back. The fast events of that
  range had left their filters before the request arrived.

## Fix

The manager's status gives storage nodes `assigned_end`, and requests begin there.

| Option | Verdict |
|---|---|
| Begin at `fired_end`, which the status already has | Behind a backlog of over 30 s, every request would expire first |
| Look further ahead | Only moves the selection time at which the bias begins |

**Test.** `test_sample_fast_events_as_often_as_slow_ones`. Without the fix, 150 of 150 samples were slow ones.

**Cost.** One byte in each status, and nine in that of a storage node.
