# 3.10 A backlog drains at a tenth of the capacity, and is lost with a readout

- **Found by** the project's own records: [backlog-drain.md](../backlog-drain.md#what-is-left). It has no script, and I
  did not repeat that run of 85 machines.
- **Showed as** 13,198 events that lost a fragment when a readout failed 11 s after a stall.
- **Cause.** Where fresh events are near the latency limit anyway, the backlog's window stays at its minimum, and nothing
  bounded how long that lasts.
- **Fix.** Once fresh events have overtaken a backlog for 8 s, the order is oldest first until it is gone. That uses all
  of the capacity. 8 s is what a stall of 2 s needs at 80% load.
- **Why not the events' age.** After an outage of over 8 s, the backlog would go first at once. New events would be late
  for the whole drain, for almost no gain: the number of undecided events depends on the throughput, not on the order.
- **What stays.** A backlog of incomplete events waits for storage alone, and no order drains it sooner.
- **Tests.** `BacklogPolicyTest`.
- **Cost.** Fresh events are late for the rest of a drain that lasts over 8 s.
- **Replaced.** A drain of 80 s must keep fresh events timely, so the rule is gone; see [outages.md](../outages.md#the-drain).
