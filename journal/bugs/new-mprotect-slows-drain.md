# Without protection keys, a backlog of cheap events drains at 1,000 a second for each worker

- **Found by** the script `scale/large_backlog_blocks_failover` in the [final check](../final-check.md). Its 9 million events had not drained after 100 s.
  35c09291 drained them in 20 s on the same busy host.
- **Cause.** A worker called `mprotect` twice for up to 1,000 events a second, because a call took 5 to 12 us. But the cost grows with the resident pages,
  and the task queue had grown from 2,048 to 16,384 tasks. After a backlog a call took 260 us, so the calls took half of a core. With half of a core or less,
  each event took over 1 ms, and so each was protected. The worker never left that state by itself.
- **Wrong guesses.** That the hang of the script's bug was back, and then that the host's load was the whole cause.

**Fix.** A protected call uses 40 times the duration of its `mprotect` of the budget, between 1 and 20 ms. The upper limit keeps a preempted call from using the whole burst.

**Test.** `protect_fewer_calls_if_many_pages_are_resident`. The script's backlog drained in about 10 and 36 s, at a load of 190 on 32 cores.

**Cost.** On a processor without protection keys, and once a backlog has touched the whole queue, only a selection of 10 ms or more is protected in every call.
The filter's checksums still find the stray write of a faster one.
