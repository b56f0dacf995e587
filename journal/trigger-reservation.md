# Counting triggers when the trigger loses its disk

## Problem

The trigger's count was durable only on its own disk. After the loss of that disk it learned of its
last events from readouts and managers, which hold them in memory. The history check restarted those
too: 832 of 3,186 events got no outcome, and the audit was clean. The same gap let a filter's old
report decide a new event of the same number.

## What is possible

A copy of the disk taken at time T equals the disk after a power cut at T. Only a second durable
place can tell them apart, and only for the events that it has been told of. So a trigger that keeps
sending while the log is unavailable can always end in a state where nobody knows whether its last
events exist. An exact count and no dead time in a log outage exclude each other.

## Options

| Option | Result |
|---|---|
| Commit the count after sending | Detects most old disks, but gives no upper bound: the events after the last commit are still omitted silently. Kept as one half of the design |
| Commit the count before sending | Exact. It adds a commit to every latency, and a log outage stops the triggers once their credit is used. Kept as `trigger.reservation_time = 0` |
| Commit a reservation ahead, and give all of it outcomes after every unconfirmed restart | Never omits an event, but each ordinary power cut would add 3 s of events that never happened. Not built |
| Commit both; give the reservation outcomes only if the record is proved lost, and declare the range otherwise | The default |
| Sync the count on a storage node | A further connection and sync on every tick, and it stops with storage, as in the failing schedule. Not built |

Both built options are one mechanism: the reservation limits what is *sent*, not what is recorded.
The record that advances it joins an entry that is written anyway.

## Measurements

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

## What remains

If the record is contradicted by nothing and a readout cannot confirm it, the run continues from the
record, and the ledger and the audit name the range that only the record denies. To see how often
that trust is wrong, the simulator ran 20,000 seeds without its exemption for declared ranges. It
replaces or damages the trigger's disk at random times, often with all readouts and managers.

| Build | Seeds with an omitted or reused number, all in a declared range |
|---|--:|
| A record is lost if it ends before a known event, or lacks the last committed block | 72, none of them with `reservation_time = 0` |
| Also if the run's directory is missing although a trigger has held a reservation | 39 |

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
