# Naming the true cause, and noticing bad data

## One dead time fraction

After 0.5 s of dead time and a 2 s pause, the status of cbf6d5c said 19% and the ledger 55%. The status divided
the whole run's dead time by a time from which only the pauses of uncommitted blocks were subtracted. All
figures now come from `format/time_accounting.h`.

## The chain of waiting

The old diagnosis was a list of tests in a fixed order, with `etcd:0` for any late commit. The new one follows
each filter's events to their end: the filter itself if it is silent or its slots are stuck, the node that it is
blocked on, storage if that holds its events, or a slow source. Unassigned events wait for credits, so they
share the cause of the assigned ones.

There are two answers. Readouts release by event, so one slow event no longer fills the buffers. The stall alarm
therefore follows the oldest event, and dead time the majority.

What runs of the real cluster corrected:

- With two etcd members paused, the healthy third has no leader, and was listed as absent. It is now listed only
  if the others could have formed a majority. The member to blame is updated after 100 ms of a poll, because
  dead time cannot be charged again after the poll's 1 s timeout.
- With one readout paused, eleven healthy ones raised `readout_lag` once their buffers were full. A readout
  without room now has no lag.
- The trigger had its own correction: after a stall of commits, it kept blaming etcd until its credit had caught
  up. Behind a paused readout it never did, and a screenshot showed "etcd:2 delays the commit" above "waiting for
  readout:17". We guessed that the correction was no longer needed, and removed it in bbeaff4. The simulator
  then blamed a healthy readout for the catch-up. The manager now charges that to the outage, for 0.5 s and only
  while the readout is in contact.

Blocking every storage sync for 8 s did not make cbf6d5c name a readout in seven configurations. It charged up to
1 s to filters, before they reported being blocked.

## A filter whose selection fails

A selection that fails at once makes its filter the fastest, so the scheduler prefers it, and at low load gives
it every event. These rules were considered on paper; only the last was built.

| Rule | Flaw |
|---|---|
| Exclude a filter after N errors | A selection that fails everywhere stops the farm |
| The same, while one filter is healthy | After a farm-wide failure, the first filter to recover excludes all others |
| Exclude it if others succeed meanwhile | Others get no events meanwhile |
| Suspend it until others have decided 16 later events, retry it, and exclude it if it fails again | Costs some 32 stored events, and those in flight |

A burst of bad events cannot exclude a filter, because others fail during the suspension too, or the filter
succeeds after it. Suspensions take half of the farm at most. `quality_monitor_test.cpp` checks 300 random
bursts. With two bad filters of three, under 100 events fail there before both are excluded.

## Paths that stop or flood

Rates in Hz change with dead time, pauses and prescales, so the alarms use each path's share of the selected
events, before its prescale. A fixed window cannot serve both a 1 kHz and a 0.1 Hz path. Instead, the expected
firings accumulate since the last one, and 30 of them raise the alarm. With a limit of 20, 4,096 paths could give a
false alarm every few runs: 1.5e8 one-second tests at up to 2e-9 each. The baseline is frozen during an anomaly, so
that it does not become normal. An hour of Poisson counts for 100 paths over seven decades raises no alarm.

A baseline across runs would catch a path that is dead from the start, but cosmics and collisions share no
rates. That needs reference rates for each run type, which Talvik does not have.

## Paused standbys

The connection between managers carries no messages, so a paused standby looked healthy. Standbys now fetch the
active manager's plots every second, after their own event loop has answered. That request is their heartbeat.

## Small buffers

The rule "a readout is the cause if most undecided events wait for it" blamed a healthy readout in two cases.

- With 40 kB buffers and a hanging selection, the filters returned every event. Returned events counted
  neither as assigned nor as unassigned, so the comparison was 0 against 0, and a readout got 2.96 of 3.2 s.
  The count now comes from the ledger.
- With 200 kB buffers and blocked storage syncs, one run charged all 6.7 s to a readout with only 77 events
  in flight. The likely reason is that about half of them had fired and waited for buffer space, which the
  other half held. A readout that has every fragment that fits is now not the cause while the oldest event
  is overdue. Exempting every readout that is in contact was too wide: it charged a late source to filters.

The opposite case was wrong too. With one 100 kB buffer among eight default ones, filters got 0.78 s of 1.15 s,
because the few events in flight were at filters, as they always are. If no event is overdue and one
readout has room for under half as many events as another, that readout is now the cause.
