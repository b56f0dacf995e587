# Taking triggers from hardware

## Problem

Talvik could run only on its own generator. With an outside UDP detector it stored every event as
incomplete, because a readout discarded fragments that it had not announced. When the source copied
Talvik's stamps instead, the run counted 8,357 of 9,597 triggers, with a clean audit.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How is busy signalled? | A credit limit in the hardware | A level needs software that is alive to raise it |
| Who knows the count? | The hardware. Its counters are cumulative, so a restarted trigger node subtracts what its record and the ledger hold, and gets the rest exactly | Increments, which die with the process that read them |
| What is the stamp? | The trigger's time on the run clock, which the fragment header already has | A separate stamp, or one compared modulo an orbit. Both change the event format and the audit. The price: a source must extend a narrow stamp, for which each read call gives it the run time |
| When is a record durable? | Before its outcome: the manager commits only outcomes below the synced count | Before building, which puts a tick and a sync into every latency |
| How is an event without a record flagged? | Readers derive the flag from the record | A flag in the outcome exists only for stored events. Storing every such event would write a buffer's worth of events after each crash |
| What is the fencing token? | A counter in the ledger, raised to the Unix time at each run's start | The ledger's sequence number. Hardware that had served one cluster would refuse a new data directory for ever |
| One driver or two? | Two, on one ABI and one builder of chunks. Hardware is followed; a software trigger is told how far to go | One driver with branches: nearly every step differed |
| How does the node wait for hardware? | It polls every millisecond during a run | A descriptor saves at most that millisecond, and the manager works in steps of 1 ms too |

A reading after an outage may span many luminosity blocks. The counters give only its total dead time,
so the builder puts the live time first: hardware fires until its credit ends. Events without a record
go to the earliest block that they can belong to. Totals are exact; their split over the blocks of an
outage is this estimate.

The counters are checked before they count: see [hardware-input.md](hardware-input.md).

A resync has two ledger records, the request and the final count. A trigger node that restarts between
them holds the hardware again. One that restarts after them repeats the reset, which the hardware
ignores if it has done that one.

Without a record, the filter takes the stamp of most fragments. At first it marked the other sources as
missing at once. The race test failed in every seed: a misnumbered fragment had arrived before the true
one, and the readout, which holds both, cannot choose without a stamp. The filter now asks again with it.

A manager at first kept the records that a dead trigger process had sent, because they are true. One seed
in 15,000 showed the flaw: the next process had lost them and put their events in an earlier luminosity
block, while the manager counted and prescaled them in the later one. It now drops them at each claim.

## The example

A socket buffer holds a few milliseconds at 100 kHz. Credit that small would turn each scheduling delay
of a readout into dead time, so the emulated front end keeps 65,536 fragments and repeats them until they
are acknowledged. That memory is now what covers a paused readout: 0.65 s at 100 kHz.

At 100 kHz with four sources, a 60 s run with one resync had 42 ms of dead time. The trigger node sends
1.1 MB/s with 400 hardware-fed readouts; announcing every trigger to each took 326 MB/s.

While writing the plug-in I noticed that repeating the last command as a heartbeat is wrong for START:
hardware that had lost power would begin the run again, with the same event numbers. The plug-in
replaces it by RESUME once it is acknowledged.

Fed by the emulator, `production_filters.toml` is rated at 1,305 Hz. At the generator's 1,370 Hz, three runs
of 87b84de had a p99.9 of 312, 223 and 245 ms; their accepted events were not judged.
