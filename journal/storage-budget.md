# Busy before the disks are full

## Problem

A readout that is down makes every event a kept one, a hundred times the usual volume. The disks filled
within one luminosity block. The block could not close, because events in the readout buffers had
nowhere to go, and nothing could be pruned until it closed. Neither a mask nor a stop helped.

The manager already limited *assignments* by the free space ([storage-window.md](storage-window.md)).
That is too late: an event that has been triggered must be stored.

## Options

| Option | Verdict |
|---|---|
| Close the block early, at the last decided event | Not built. Hardware owns the block boundaries |
| Reserve the size of all readout buffers | Not built. It is several seconds of all events, more than a small storage system has |
| Limit triggers by the recent kept fraction | Not built. The fraction jumps to 1 for events that are already triggered |
| Limit triggers to what fits if all are kept | Chosen. It costs about a second of whole events in free space |

## Details

The limit is the decided count plus the events that fit, so a hung event keeps its space while later ones
are stored. The trigger keeps the last limit while the manager cannot compute one. Otherwise the first
status after a failover would release a buffer's worth of events onto full disks.

Filters choose nodes by speed, not by space. Of three equal nodes, two may fill while the third is empty.
The budget therefore assumes that the largest domain is the one left over.

Each node keeps an eighth of its capacity as slack, at most 256 events. The budget is recomputed every
50 ms, so an error in the mean size matters only for the last events before the limit.

## Cost

The price is dead time in a healthy run if the disks are very small. Three nodes, 500 Hz, events of 40 kB
of which 1% are kept, the generator with its 100 ms of lookahead, and a pruning transfer. One run of 8 s
each, on a machine with a load average of 60:

| Space for two copies, in seconds of all events | 0.23 | 0.38 | 0.6 | 1.05 | 2.1 |
|---|--:|--:|--:|--:|--:|
| Dead time charged to storage | 23% | 0.5% | 0 | 0 | 0 |

The manual therefore asks for one second. In `test_storage_space.py`, a dead readout brings four times the
disks' size in one block. Without the limit that run stays stuck; with it, the test ends in 11 s.
