# Counting triggers when the trigger loses its disk

`trigger.reservation_time`, and the alignment of entries with ticks, were replaced by
[scheduling ahead](trigger-lookahead.md). Their last commit is cbf6d5c.

## Problem

The trigger's count was durable only on its own disk. After the loss of that disk it learned of its
last events from readouts and managers, which hold them in memory. The history check restarted those
too: 832 of 3,186 events got no outcome, and the audit was clean. The same gap let a filter's old
report decide a new event of the same number.

## What is possible

A copy of the disk taken at time T equals the disk after a power cut at T. Only a second durable
place can tell them apart, and only for the events that it has been told of. So a trigger that keeps
sending while the log is unavailable can always end in a state where nobody knows whether its last
events exist. An exact count and sending through a log outage exclude each other. At first I took
that to mean dead time in the outage, but the trigger can go on *recording*.

## Options

| Option | Result |
|---|---|
| Commit the count after sending | Detects most old disks, but gives no upper bound: the events after the last commit are still omitted silently. Kept as one half of the design |
| Commit the count before sending | Exact. It adds a commit to every latency, and triggers wait in a log outage. The default, since it was [made cheap](#making-the-exact-count-cheap) |
| Commit a reservation ahead, and give all of it outcomes after every unconfirmed restart | Never omits an event, but each ordinary power cut would add 3 s of events that never happened. Not built |
| Commit both; give the reservation outcomes only if the record is proved lost, and declare the range otherwise | The first default. It left one wrong count, and a warning after each power cut. Kept as `trigger.reservation_time` |
| Sync the count on a storage node | A further connection and sync on every tick, and it stops with storage, as in the failing schedule. Not built |

Both built options are one mechanism: the reservation limits what is *sent*, not what is recorded.
The record that advances it joins an entry that is written anyway.

## First measurements

16 readouts, 4 filters and 2 storage nodes at 25 kHz with 100 B fragments; runs of 3 s (4 s with the
outage), three of each, alternating. One 32-core virtual machine ran the three fault cases side by
side, and nothing else. "Before" is ea41ccb, so it also lacks a few unrelated changes.

| | Before | Reservation of 3 s | `reservation_time = 0` |
|---|---|---|---|
| Latency p50, ms | 36.1-36.4 | 36.5-37.0 | 47.3-48.2 |
| Latency p99.9, ms | 55.2-56.0 | 55.5-58.8 | 72.5-73.5 |
| Ledger entries | 225-235 | 227-234 | 305-306 |
| Dead time, active manager paused for 1 s | 0 | 0 | 0 |
| Dead time, no etcd quorum for 2 s, ms | 0 | 0 | 1,123-1,130 |

The failing schedule now counts 9,178 triggers: 3,162 that the ledger knew, and 6,016 reserved ones,
which the report shows as `unconfirmed_triggers`.

## What a reservation leaves open

If the record is contradicted by nothing and a readout cannot confirm it, the run continues from the
record, and the ledger and the audit name the range that only the record denies. To see how often
that trust is wrong, the simulator ran 20,000 seeds without its exemption for declared ranges. It
replaces or damages the trigger's disk at random times, often with all readouts and managers.

| Build | Seeds with an omitted or reused number, all in a declared range |
|---|--:|
| A record is lost if it ends before a known event, or lacks the last committed block | 72, none of them with `reservation_time = 0` |
| Also if the run's directory is missing although a trigger has held a reservation | 39 |

## Making the exact count cheap

The same small cluster, with `manager.assign_ahead`, and with `manager.flush_timeout` and the
coalescing of readouts and filters at 0: their timers hide steps of a few ms. Two runs of 2 s each,
two clusters at a time. Each row adds one change to the row above.

| Step | p50, ms | p99.9, ms | Ledger entries |
|---|---|---|---|
| (Reservation of 2 s) | 15.4, 16.0 | 25.7, 26.5 | 204, 205 |
| Exact, one entry per `commit_interval` | 23.6, 23.6 | 33.0, 33.4 | 204, 206 |
| A new count is written at once | 17.9, 18.2 | 24.1, 30.7 | 262, 268 |
| Other entries wait while a count is imminent | 18.1, 18.2 | 25.8, 27.5 | 207, 207 |
| The trigger reports `sendable_end` before it broadcasts: the default | 18.0, 18.3 | 25.8, 27.1 | 207, 207 |
| The default without the trigger's 1 ms coalescing | 17.9, 18.1 | 25.5, 26.8 | 207, 207 |
| The default without the manager's | 18.0, 18.2 | 24.1, 24.2 | 208, 208 |

Neither coalescing moves the median, so both stay. Reporting first gains nothing with 16 readouts; it
keeps the order that the reservation has, for a broadcast that takes 15 ms across a network. The
manager already told the trigger at once after the commit, and the trigger then sent at once. Reporting
the count during the record's sync was not built: a power cut would then look like a lost record.

| Load, one or two runs each | Reservation: p50 / p99.9 ms, entries | Exact |
|---|---|---|
| As above, tick 20 ms | 22.2 / 37.8, 205 | 23.7 / 35.3, 209 |
| As above, tick 25 ms | 20.9 / 39.1, 167 | 26.1 / 39.7, 167 |
| Small cluster, default timers, 3 s, three at a time | 36.4-36.5 / 60.5-62.4, 213-216 | 43.9-44.2 / 63.6-71.3, 310-311 |
| `scenarios/reference.toml`, 8 kHz, 5 s | 75.6 / 115.3, 467 | 82.2 / 108.5, 510 |
| `control_headroom`, 1 MHz, 3 s: mean / worst ms, entries per s | 119 / 160, 97 | 121 / 158, 100 |

With the default timers, blocks are rare enough that an outcome seldom waited for `commit_interval`.
Now it waits for the next count's entry, which probably explains the larger difference.

### Stalls of commits

Credit assumes the maximum fragment size, and grows only as smaller fragments arrive. Waiting triggers
bring none, so the credit ran out after a third of the buffer. The trigger now leaves them out of the
credit, up to the buffers' capacity at the mean size. Small cluster, default timers, two etcd members
paused, up to seven clusters at a time:

| Dead time, s | No quorum for 2 s | For 4 s |
|---|---|---|
| Reservation of 2 s | 0.08 | 2.07 |
| Exact, waiting triggers charged to the credit | 1.15 | |
| Exact, not charged | 0, 0, 0 | 1.35, 1.36, 1.37 |

A manager paused for 1 s costs none. Two consequences needed changes of their own:

- The manager charged the catch-up, 0.31 s of the 4 s case, to lagging readouts. The trigger now keeps
  the cause of the stall until the credit has passed the backlog.
- The count can exceed a full readout's credit, and the manager declares a readout down that stays
  behind. `sendable_end` therefore includes the credit.

## Decisions

| Decision | Reason |
|---|---|
| The manager judges the record, and commits the result before the trigger writes it | A trigger that first extended its record and then crashed would leave unconfirmed events that look recorded |
| A claim names the incarnation that it replaces | A dead trigger's delayed status could otherwise give the run back to its old reports |
| Reports are fenced by the committed incarnation | An old report commits before the claim, which then counts its events, or never |
| A readout confirms the record only if it has received a trigger since its start | A restarted readout takes its position from the trigger that it is meant to check |

## Damage inside the record

A restart cut the file at its first invalid record. Keeping the later ones is wrong if they belong to
the same torn write, whose triggers were never sent: its events would be stored as incomplete after a
plain power cut. So the chunks that wait for the disk are merged, and each sync covers one record. An
intact record after an invalid one then proves damage. A damaged *last* record still looks torn, and
is handled like an old disk.
