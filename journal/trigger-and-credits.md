# The trigger record, credits and stamps

## Sync before send

The audit needs a trigger count that does not come from the ledger, and a restarted trigger must not
reuse an event number. So each tick's triggers are synced before they are sent. A small `fdatasync`
took 0.14 ms on an idle disk, and 8 to 14 ms at the 99th percentile beside saturated storage nodes.
Writing after the send would hide that, but a crash between the two leaves events that exist only in
readouts. The simulator catches that variant in 1,000 of 1,000 seeds.

There is one file per luminosity block, so a restart reads only the uncommitted blocks.

## Credits reserve the maximum fragment

A busy signal with thresholds overflows a buffer if the signal is late enough. A credit cannot, if it
reserves the largest possible fragment. With a maximum of about four times the mean, an empty 2 s
buffer grants 0.5 s of triggers. That is also how long the trigger runs on while a readout is paused
or restarts, before dead time begins.

## The trigger time is part of the stamp

A source that misnumbers a fragment and computes a valid checksum produces two fragments for event
N + 1 and none for N. The event number cannot tell which one is right, and keeping the first would put
N's data into N + 1. Each fragment therefore also carries its trigger's scheduled time, as real
front ends carry a bunch-crossing id. The readout discards a fragment whose two stamps do not belong
to one trigger, and only event N is incomplete.

## The checksum is checked once, by the filter

A check in the readout would not cover the buffer or the network, so the filter has to check anyway.
The readout checks only the header, which keeps the framing of its responses valid. After a source's
non-temporal stores, the payload is not in the readout's cache either.

## Dead time is charged by the manager

The readout whose credit runs out first is only the one with the least room, whatever the cause. The
trigger charges itself for a slow disk, a readout for its silence, and the manager for its silence.
Otherwise it charges the node that the manager names in each status.

## One clock

The trigger echoes the manager's send time, plus the time for which it held it. That bounds the
offset between their monotonic clocks from above, to within the fastest one-way delay. A latency
can therefore be overstated by that delay, but not understated, and a stepped wall clock changes
nothing.
