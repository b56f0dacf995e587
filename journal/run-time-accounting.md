# Live, dead and paused time

## Problem

The trigger classified time by the state that it had last heard of, and started its clock when it was
ready. A node that was paused for 4 s at the start shortened the run without any dead time. A trigger
that missed a resume recorded the delay as a pause. A trigger that hung found every credit stale when
it woke, and charged the first readout.

## Decisions

**Only a manager can say that time is paused.** Every manager notes when it saw each pause and resume
commit. The status gives the trigger the last 16 pauses, and the trigger records inhibited time only
as far as a status confirms the pause. All other time without triggers is dead. A flag "resumed 3 s
ago" would have fixed the reported case, but not a resume and a stop in one outage.

**A normal start is not dead time.** Counting from the commit in every run is the simplest rule. But a
start takes a claim, a commit and an exchange with every readout, and 60 ms of that would use up the
0.1% of dead time that a 60 s run may have. The generator could hide it by firing the first triggers
late, but hardware cannot. Starting the clock a fixed time after the commit delays every run, and still
needs a rule for a slower start. So the clock starts when all are ready, unless that takes 1 s or the
trigger restarts meanwhile; then all of it counts. A node that stalls for less than 1 s at the start
still only postpones the run. I first left out the restart, and the history check found 0.31 s of a run
unaccounted for.

**The wall clock measures one outage that nothing else can.** If the trigger and all managers restarted
between the commit of a start and the start of the clock, the new manager counted from its own start, and
the run lost the outage (0.8 s in one history of 96; 2.02 s of 2 in `RunClockRace`). The readouts could relay
the age of the start as they do the run clock, but a power cut takes them too. Closing the run as interrupted
is exact, but needs an operator although no trigger has fired. The ledger has the Unix time of the start
command, so the trigger now uses its wall clock, only if no manager saw the commit and no node has a run
clock. The error is the skew of two wall clocks, and it changes only dead time, never live time.

**A start whose age is known bounds the run clock.** A generator that died before any node had heard its clock
closed the run as interrupted. Its clock cannot have started before the commit, so the age of the commit is a
safe value to resume from: latencies can only be overstated, by the under 1 s of the start.

**The clock of stopped hardware is confirmed before it is published.** A restarted trigger used `time_ns` until five
readings had confirmed `clock_ns`. After a STOP, `time_ns` is frozen, so for 20 ms the trigger announced a run clock
that was 10 s old. A new manager kept it, and the next trigger then discarded the true clock as too far ahead. Two
earlier fixes had only widened that tolerance.

**A gap in the trigger's own polling is its own fault.** After 300 ms without a reading of its device,
it charges itself with the dead time in the gap and in the next 300 ms, in which heartbeats catch up.

**A claim declares every lost record, not just those that it found.** A trigger that repaired a damaged
record and died before its claim left a record that looked intact to the next process. The declaration
is now derived from the record itself: every uncommitted event without a time. That missed a damaged
chunk that held only vetoes, so a replacement chunk is also marked as one.
