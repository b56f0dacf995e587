# Playing a recorded run back

## Problem

A new menu could be tried at full rate only with beam. A trial of release 35c09291 wrote a source plug-in on `talvik/reader.h`. Each readout read 15.6 MB to get its
0.4 MB, the selection loaded the conditions of the new run's numbers, and nothing marked the run.

## Which event a trigger gets

All sources must choose the same recorded event without talking to each other, also after a restart. The filter must know that event's original block.

| Option | Result |
|---|---|
| Event N is element N of the sample | A job of the filter would span original blocks. A small sample at 100 kHz would change conditions many times a second, and each block would have `MIXED_CONDITIONS`. Every filter would need the sample's index. Not built |
| The original numbers travel in a fragment | The selection would see bytes that the detector never sent, or a mask would remove them. Not built |
| Each new luminosity block cycles through one original block | Chosen. Conditions change as often as with beam, and the mapping is a list of block numbers |

The generator's blocks lie on a fixed grid, so a source computes the block from the trigger's time. The cost is that a short playback covers only the first blocks.
`compare` therefore counts only the played blocks of the original.

The selection gets the original numbers in `Selector`, the last step before the plug-in. Mapping them earlier does not work: a lender checks the fragments' run against
its task, and the end functions rely on rising block numbers.

## Where the switch is

`ctl start --playback` would have to replace the source of a live readout and the trigger's device between runs. A `[playback]` table needs a restart of
the nodes instead. It needs no new message or ledger record: the handshake refuses a node with another table, and the run's recorded configuration gives `replay` the mapping.
A table that is left in the file could waste a fill, so an alarm lasts as long as it is set.

The table has a random `sample`, which each file repeats. Files of two samples of one run would otherwise mix fragments of different events without any error.
A file ends with an empty record for the same reason: a truncated one would cycle with another period.

## Results

Single runs, built with -O1, in tmpfs on a shared 32-core host. The shape is 40 sources of 25 kB, 4 filters of 2 slots, 1% kept, and the generator.

| Step | Result | For comparison |
|---|---|---|
| `prepare` of 1,486 events, 1.49 GB | 1.18 s | `cp -r` of its output takes 1.19 s |
| Start of 53 nodes, which load and verify the sample | 2.6 s | 0.8 s with synthetic sources |
| 4 kHz, or 4.0 GB/s, for 4 s | No dead time, p99.9 of 60 ms, 16 CPU seconds in readouts | 27 ms and 8 CPU seconds with synthetic sources |
| `compare` of 16,161 and 1,486 events | 0.03 s | |

A readout copies each payload from cold memory and then computes its checksum, which the synthetic source does in one pass. At production's 0.25 GB/s a readout, that is
a quarter of a core, so it was left as it is.
