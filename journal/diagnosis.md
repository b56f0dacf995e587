# Naming the true cause, and noticing bad data

## One dead time fraction

After 0.5 s of dead time and a 2 s pause, the status of cbf6d5c said 19% and the ledger 55%. The status divided
the whole run's dead time by a time from which only the pauses of uncommitted blocks were subtracted. All
figures now come from `format/time_accounting.h`.

## Causes from evidence

The two sections "The chain of waiting" and "Small buffers" describe the design that this one replaced. Its result
type was a node, so it had to name one. Each correction moved the fallback to another healthy node. At 92b5397,
the rows of `tests/cluster/test_fault_causes.py` gave:

| Fault | Charged at 92b5397 | Charged now |
|---|---|---|
| The hardware is busy for 2 s | `readout:0` 1.87 s, and three other nodes | `hardware` 2.00 s |
| The manager is saturated | `filter:0` 1.33 s; a stall alarm on `storage:0` | `manager_cpu`, `manager:0` |
| The trigger is cut off | `readout:2` 1.29 s | `unknown` 1.16 s, `manager:0` 0.12 s |
| Five resyncs | `trigger:0` 0.20 s | `resync` 0.18 s |
| Too few slots | `filter:0` 1.12 s, `filter:1` 0.47 s | `slots` 1.54 s |
| Two equal storage nodes are overloaded | `storage:0` 1.44 s of 1.52 | `storage` 1.60 s |
| All filters are drained | `filter:0`, also in a critical alarm | `filter` 1.64 s |

The result is now a reason with an optional node (`BusyCause`), and its default is `unknown`. It has the three
bytes of a node id, and its first six reasons are the roles, so older records read as they are. Three rules decide
whether a node is named:

- **It must stand out.** Its utilization is 1.25 times, or its queue at least twice, that of every other node.
  Sixteen saturated readouts give `readout_cpu` and no node.
- **A complaint is a vote.** One filter that cannot reach a readout may be the faulty one.
- **The observer must have been listening.** A manager that is saturated, or has just stood still, charges late
  commits and silent peers to itself.

The order is: outages, silent nodes, the stage in which events spend the longest, the most saturated resource, and
the credit that has run out. The old design counted events in each stage. That fails for storage: 1% of the events
can wait there for seconds while a hundred times as many pass through the selection, so stages are compared by time.

The farm simulator offered twice the capacity of each of eight resources. Five were right at once. The share of the
dead time with the right reason in the others:

| Resource | First version | A saturation outranks its symptoms, and counts for 0.5 s |
|---|---|---|
| Readout link | 49%; most of the rest `readout_lag` | 100% |
| Readout CPU | 54%; the rest `readout`, `readout_lag` and `build` | 99% |
| Manager link | 87%; 5% went to the healthy trigger | 100% |

We had assumed that a fragment lag is evidence about the source. It is computed from the readout's reports, and
those wait in the same full link or thread.

Utilization is the time that an event loop does not wait for input, and not its CPU time: a thread that shares its
core is saturated at 50% CPU. A link's utilization comes from sysfs, and only for interfaces with hardware below
them, because a veth pair or tunnel states a speed that does not limit it. That code has only been tested on a
made-up sysfs directory. Without a rate, a full link shows as `build` or `readout_lag`.

A real manager at 5% of its speed was not named reliably by utilization alone: up to 65% of the dead time went to
`build` and `unknown`. Its main thread and I/O threads stood still in turn, so each showed 40 to 100%. We first
guessed that the stalls fell inside `epoll_wait`, and counted a late wake-up as busy time. That is more accurate, but
three of four runs still failed. The queue delay should have shown the overload, and read 2 to 13 ms, because it was
a mean over batches, most of which are short. It is now weighted by time, and 20 ms of it count as saturation.

That row still failed in 2 of 24 runs, with half of the dead time charged to `manager`. A log of each diagnosis showed a queue delay of 0 right after
a tick that was 300 ms late: the meter is read inside the late batch, and counted only finished ones. The manager therefore took its own saturation for a pause.
The open batch now counts, and a tick that is late by up to 1 s is `manager_cpu` without the meter. What remains is the first stall, which no node can
explain before it ends. The repetitions also showed that an only manager exported no metrics after such a stall, as if a standby had replaced it.
One of 40 further runs had a real pause of 1.2 s, which is 63 ms of CPU time at that speed: the testbed's speed factor slept at once for all the time that a thread had used
between two signals. It now sleeps for at most 20 ms of it at a time.

**Cost.** The old diagnosis scanned all filters for each status that the manager built, which was after each commit
and every 10 ms. With 400 + 1,500 peers at 100 kHz (`control_headroom`, on a loaded host), the new scan takes a
median of 90 us of CPU, ten times a second. Sums kept up to date on each of 25,000 reports a second would save little
of that, so we did not build them. One status for the API takes 0.74 ms, and each client cost that again. A cache
would have hidden a command's effect from the client that sent it. Requests now wait for the next status and share
it, and statuses are spaced to take 1% of the thread.

## Throttles, and tests on a starved host

Rows for throttled links, I/O errors, clock steps and each fragment fault found one wrong answer. With `storage:1`
behind 1 Mbit/s, three of six runs charged the healthy `storage:0` with 0.1 to 1.7 s of 2.2 s. The rule named the node
with the most unsynced bytes, and a node that receives almost nothing has the fewest. The lag of its ledger archive
shows a slow link and a slow disk alike, so it is now compared first. One of six runs still charged 0.17 s wrongly.

The table passed on two cores, but 13 of 41 rows failed there beside two busy loops at a load average of 350. Those
diagnoses were true: the manager lacked a processor, and syncs took seconds. Part of that load was the test's own,
because each poll started `talvik status`, at 23 ms of CPU. Retries or a wider margin would hide real errors. Instead
two threads of the test measure the host's wake-ups and syncs, and only the measured time is discounted, from the
reasons that it can cause. Without a stall the test is as strict as before. All 42 rows then passed on two cores at a
load average of 125. The load of 350 was not repeated.

## False alarms

A manager that resumed after a pause saw reports that were all as old as the pause. It queued an alarm for each role,
and handed them to its successor for the ledger. A manager that is cut off is in the same position. Alarms that rest
on silence now need 1.5 s of listening first, and the log 3 s. On two loaded cores, a manager that was cut off still
logged `readout_unreachable` in seven of nine runs: its connections closed before it counted as isolated, which took 1 s.
It now stops judging after 150 ms without a commit or a report. The successor also never cleared such a late alarm,
because it read the open ones only when it took over. It now adopts them at each sample.

The lag alarm that never cleared was the maximum over all filters. A filter that had waited for a hung source kept
reporting that lag once it got no more blocks. Six variants with a paused readout process at 500 Hz did not show it;
a hung source did at once, with 1,069 ms of lag 6 s after the unmask. Only filters that decided an event in the last
second vote now.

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
