# Unmeasured time, and blame on direct evidence

## Problem

Ten known issues of 35c09291 came from code that inferred a time, or the node at fault, from evidence that allows two
answers. Each earlier fix had chosen the likelier answer, and so caused the opposite bug: see
[new-pause-without-triggers-becomes-dead-time.md](bugs/new-pause-without-triggers-becomes-dead-time.md) and its
successor. None of these blocks was marked.

The rule is now: **time that no continuous clock measured is dead time, and its block is not good. A node is blamed only on
direct evidence.** It replaces the paragraph on the wall clock in [run-time-accounting.md](run-time-accounting.md).

## How it is recorded

| Option | Verdict |
|---|---|
| A fourth kind of time | Users add live, dead and paused time, and would lose it |
| The reason `unknown` makes a block bad | `unknown` is also measured dead time without a diagnosis. One such millisecond would reject a block with an exact live time, also in old data |
| `uncertain_live_time` | It is compared with a share, which an option can raise to 1. The length of an omitted outage is not known either |
| `unknown`, and a flag of the block | It does not say how much of the dead time is concerned |
| A reason of its own, `unmeasured` | Chosen. Every format already carries the reasons, and an older reader shows it as `unknown`. Any amount sets `UNCERTAIN` |

## The cases

**An outage before the run clock starts.** After a power cut of the trigger, all managers and all readouts, an outage of 2 s with
right wall clocks and one of 32 s with a step back by 30 s leave the same ledger and the same clocks. So no design knows its length. The
wall clock is gone from the trigger. The run clock counts from the new manager's first sight of the start, and the time up to the first
trigger is unmeasured. A pause that only a dead manager had timed falls into the omitted time. Recording its age from that manager's lower bound
was rejected: if the hardware had started unseen, the pause would be placed too early, and turn dead time into paused time.

**A power loss of the hardware.** The run used to end at its last trigger, although the ledger had it running for longer. It now extends to
the moment at which the trigger node saw the loss, or to an earlier stop. The time between the last reading and the last trigger stays live and
uncertain, because those events need a live time; that block is never good anyway. If no node has kept the run clock, nothing can be added.

**A pause inside one long reading.** The counters give the reading's live time exactly, but not where it lies. Hardware that obeys a pause of
2 s, and hardware that misses it and is busy for 2 s later, give the same counters.

| Option | Result |
|---|---|
| Count only what the totals prove: the pause minus all live time of the reading | Chosen in the end, because it alone is sound. A killed trigger node with 1 s of credit turns 0.87 to 0.98 s of a pause or stop in that outage into unmeasured dead time |
| A pause that this process has sent counts as obeyed | The previous rule. It hid 2 s of busy time |
| Subtract only the live time that does not fit between records that are at most 250 ms apart | Chosen first: it is 0 in all 16 rows of `CommandInOutage` with hardware. But a record proves only one live instant, and 1 s of busy time among dense records became paused time, without a mark |
| A smaller gap than 250 ms | Not built. Busy intervals can be shorter than any gap |
| Take hardware at its credit limit as busy after its last record | Not built. A restarted process does not know that limit, and hardware may stop at any margin below it |

A pause is obeyed only if the plug-in's `get_paused_time` covers it, or if it was in force at the previous reading. The list of sent pauses is
deleted, and so is the rule that lost records refute a pause. The price is that the blocks with dead time in such an outage are not good, and that
their dead time no longer names the trigger. Their live time is exact. Six rows of `CommandInOutage`, three other simulator tests and one unit test expected the guess.
They now expect exactly the live time of the outage as the difference. So does `test_count_a_pause_during_an_outage_of_the_link_to_the_hardware`, which was overlooked at first.

**The status.** Showing only committed totals would show no dead time during an outage of the log. The status keeps the trigger's totals,
and gives the uncommitted part as provisional.

**The age of the transfer backlog.** Only the wall clock spans a restart of all managers. With a clock 1 h ahead it gave 3,602 s for 2 s. The age
is now a lower bound, from the run clock and the monotonic clock. The price is that the alarm for a stopped run's backlog can need its whole
threshold again after such a restart. A failover keeps the age.

## Blame

I expected the two seeds of the check `T4 blame` to be errors of `BusyCauseFinder`. Both reproduced at 35c09291, and the main cause was elsewhere:

| Seed | Fault | Charged |
|---|---|---|
| 771197 | The trigger is suspended for 14 s | `manager:1`, in six blocks |
| 771123 | The trigger is suspended for 4 s, and cut off for 6 s | `etcd:0`, 1 s in one block |

After a stall the generator waits for a manager to confirm the time that it has missed. It then charged all that time to the cause of that later
moment. It now keeps each cause with the time at which it saw it. Both seeds then had no violation, in one round each. The same list
replaces the rule that a late resume is the trigger's fault.

The finder had a second error: a stall of its own closes its connections, and it took the following silence for the manager's. For 2 s after a stall, such
a silence is now `unknown`.

**A cold start.** A hung manager and one that has resigned are equally silent, so no rule in the trigger can separate them. Naming no manager at all would
lose the true case. A manager that is no longer active now sends `ManagerWait`, with the storage node that it waits for. The 2.77 s on a healthy manager became 2.76 s on the
suspended `storage:0`.

**A restart of the trigger.** The new process charged itself with all time since the end of its record. But dead time enters the record only once a manager
has confirmed it, so the record also ends in an outage of the managers or of etcd.

| Option | Verdict |
|---|---|
| Record unconfirmed dead time | A pause that a new manager has committed would become dead time |
| Make every gap before a restart `unknown` | Sound, but a plain crash of the trigger would name no node |
| Charge the rest to the manager | The new process has no evidence of that |
| The manager sends the last interval in which it was listening and the trigger was silent or without its disk | Chosen. The rest of the gap is `unknown`, and not `unmeasured`, because a clock has measured it |

The same holds for a late start. If the manager changes during the trigger's outage, or the trigger fails twice before it records anything, the earlier part is `unknown`.

That rule made a power loss of all control nodes `unknown`: 1.71 of 1.73 s in the row `control_power_loss` of `test_fault_causes.py`, because no manager was listening.
But the hardware had used up its credit after the end of the record, and a working trigger node records every event at once, also without a manager.
So the first unrecorded event dates the failure. The trigger is charged from that event until 2 s after its new process has started, as after a stall.
Without that bound, a manager that returns an hour later would have its hour charged to the trigger. A lost record gives no such evidence, and neither does the generator.
An intermediate process that only waited for a manager leaves no trace, so its time counts as part of the trigger's outage.
Asking the readouts when they lost the trigger would cover the generator too, but needs a new message field, and fails if they restart as well. It is not built.

**One slow event.** The stall alarm used only the farm's bottleneck, which needs half of the filters to hang. If that is unknown, the alarm now names the filter
that holds the event: 108 of 108 statuses, where none did before.

## A saturated generator

A poll schedules all triggers since the previous one. If that takes longer than the time that it covers, each poll is later than the last, and only the
readouts' credit ends the growth. Vetoing every trigger that is over 250 ms late would also charge dead time for a single stall that the buffers can absorb.
After one stall the lag shrinks from poll to poll, so a lag that grows is vetoed and charged to `trigger_cpu`.

One run each, with 300 kHz for 5 s, one source of 64 B, and the trigger at 5% of its speed:

| Build | Dead time | Median latency | Maximum |
|---|---|--:|--:|
| 35c09291 | 44%, `trigger` | 10.1 s | 11.7 s |
| With the rule | 87%, `trigger_cpu` | 1.1 s | 2.5 s |

## The fencing token after `restore-log`

The restoration raised the token to its host's Unix time, or else by 1. With a slow clock, three lost restarts of the trigger left it below the hardware's. The restoration is now dated at least
1 ms after the ledger's token, which covers a million restarts. A large step, such as a year, would also cover a lost run, but a run's identifier must stay a Unix time, and the
hardware would refuse any other cluster for that year. So the backup of a cluster that has since taken another run still needs a clock that has passed that run's start.

## The recorded fraction without vetoes

A lead said that hardware which misses a resume gives a recorded fraction of 100%. It is confirmed: at 35c09291, a run with 82% dead time reported 1.0. Paused hardware
counts no vetoes, and the fraction came from the vetoes alone. A late start, a power loss and an unreported outage had the same effect.

| Option | Verdict |
|---|---|
| The smaller of the fractions by vetoes and by time | Wrong whenever the dead time falls where the rate is low, and inexact in every run with dead time |
| Add estimated vetoes | The count would no longer equal the hardware's |
| `null` | One late resume would remove the figure from a run of 10 hours |
| A reason of its own for that time | It needs no new field, but the time would lose its true cause |
| Record that time, and count it with its share of the run's time | Chosen. The reports give it as `uncounted_time_s`, and without any the fraction is exact as before |

The uncounted time is the dead time from a start, a pause or the loss of the counters up to the next trigger or veto, if that exceeds 250 ms. A run of an earlier release has only its start delay.

## Not fixed: a large step of the hardware's clock

After a step back by over 0.2 s, or forward by over 2 hours, the trigger is held until a new run starts. No event is lost, and a critical alarm says what to do.

| Option | Why not |
|---|---|
| Subtract the step | The front ends share the clock, so their stamps would differ from the records. Readouts, filters and the audit would all need the history of offsets. After a step back, a stamp also no longer identifies one trigger of the run |
| Go on without records | Every later event would lack its time and type |
| Repeat START with the run's counters | Plug-ins load only the time, and would number the events from 0 again |
| Stop and start a run automatically | It needs a committed intent, so that a failover does not leave the run stopped without an alarm, and an operator's stop is not overridden. This is the likely fix, and was not built |
