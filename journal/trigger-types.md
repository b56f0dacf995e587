# Trigger types, partial sources and large events

## Problem

Until 92b5397 all events were alike. A real fill mixes physics with calibration triggers, and that failed in
three ways:

- Neither a source nor a selection could tell them apart.
- A detector that is read out only for calibration made every other event wait for `source_timeout`, and
  then incomplete.
- A readout grants credit in units of `max_size`. With 2.5 kB for physics and 60 kB for one trigger in
  1,000, a buffer of 30 MB had room for 500 events instead of 12,000. At 20 kHz that cost 42% dead time.

A run with one type had to stay as cheap as before, and released plug-ins had to load.

## Where the type travels

The type goes wherever the trigger's time goes: the trigger record, the announcements and the assignments.
It is therefore as durable as the time, and the ledger needs nothing. A sequence of types is packed as indices
into its distinct values, so one type takes no bits for each event. In the ABI it took padding of `talvik_trigger`,
whose size released sources have compiled in.

A stored event has a trailer with its type, luminosity block and conditions, 32 bytes without a version.

The type is hardware input, but unlike a counter it has no successor to contradict it. The only check is the list in
the cluster file. An unlisted value becomes the unknown type, as does the type of a lost record. Such an event
expects every source and counts against every limit, since both other guesses could lose a fragment silently.

## A source that answers only some types

| Option | Verdict |
|---|---|
| Only the filter skips the source | The readout cannot tell a quiet source from a dead one, and its credit stops advancing. Not built |
| The readout, or a decorator of the source, makes an empty fragment for each other event | The first design, since filters would not change. The empty fragments overtake real ones, and hide a source's silence. A readout that is down spoils the events that never needed it. Dropped on paper |
| The filter makes the empty fragment, and the readout gets the announcements | Chosen. Only the readouts of partial sources pay, about 2 bytes for each event |

Three things followed that I had not foreseen:

- The manager finds a desynchronized source by a series of bad outcomes. A source that answers one event in 1,000
  never makes a series. Its readout now compares each stamp with the announced trigger, and reports 4 wrong ones in a row.
- In the first version a mask applied to all types, so masking the laser monitor made every physics event
  incomplete. A mask now applies only to the events that the source answers, and a block's masked count comes from its outcomes.
- Test triggers for a silent source came once a second, and most had a type that it does not answer. Those no
  longer wait for the interval.

## A rare, large type

| Option | Verdict |
|---|---|
| One `max_size` for all types | Measured below |
| A minimum distance between large events, in event numbers | My first idea, because it needs no new call. Nothing enforces it, and without beam all triggers are calibration, at distance 1. Not built |
| A credit for each type, which the hardware enforces like the other credit | Chosen: `max_in_flight` and `set_type_credit`. It needs no new message |

`bench/failures/measure_detector.py calibration calibration_one_size --duration 10` takes runs from the emulator with
4 sources, two of them partial, and 20 Hz of calibration. Each row is one run on a shared machine, and agrees with the emulator's log.

| Sizes | Rate | Buffer | Dead time | Calibration events | Incomplete | p99.9 |
|---|---|---|---|---|---|---|
| `max_size` of 60 kB | 20 kHz | 30 MB | 42.3% | 185 | 0 | 124 ms |
| 2.5 kB, and 20 of 60 kB | 20 kHz | 30 MB | 0 | 199 | 0 | 52 ms |
| The same | 100 kHz | 150 MB | 0 | 199 | 0 | 151 ms |

Two rules keep the buffer safe, and each has a simpler version that is wrong:

- **An event is in flight until every readout has released it.** If it counts only until it is decided, a readout that
  misses the release receives more large fragments than it has room for. The planted bug `early_type_credit` is that version.
- **The reserve is constant.** Subtracting the large fragments that a readout holds looks free. But their release
  returns the type's credit at once, while their chunks may stay in use, and the room has been promised to small events.
  A buffer therefore needs room for twice `max_in_flight`.

Hardware that exceeds its credit must not take the room of events that have credit. Up to 64 MiB of excess goes to the heap.

The simulator draws types in a third of its seeds, and found two more bugs:

| Seeds | Bug |
|---|---|
| 4 of 600 | An empty buffer granted no credit. Compacted chunks that became empty kept their used size, and the reserve took the remaining slots |
| 1 of 3,000 | A filter sent a request for 0 events, when a source answered none of the events that it still waited for |

## What a run with one type pays

The farm simulator ran the production roles at 100 kHz with a hardware trigger and 1,500 filters, without and with
752500a and ab51d7a. Each column is one run of `whole_topology.toml`, with 400 readouts, for 1 s:

| | Before | After |
|---|---|---|
| Messages that the trigger sends and receives, per second | 1,164 and 7,964 | 1,174 and 8,026 |
| Messages that the manager sends and receives, per second | 42,914 and 137,154 | 43,756 and 138,834 |
| Ledger | 185.2 kB/s | 185.6 kB/s |
| p99.9 | 224.0 ms | 225.3 ms |

There is no new message, so the 1 to 2% should be the scatter of two schedules; I did not repeat it with other seeds.
An assignment and each report grew by 8 bytes, an announcement by 1, a credit by 2 and a readout's status by 4.

The simulator does not charge for code, so Cachegrind counted the instructions for each event in `whole_farm.toml`, with 16 readouts.
A role's figure covers the functions of its main classes, without copying and encoding.

| | Before | After |
|---|---|---|
| Trigger | 216 | 225 |
| Manager | 2,575 | 2,927 |
| 16 readouts | 13,576 | 13,942 |
| Filters | 10,107 | 10,294 |
| The whole simulation | 91,607 | 92,343 |

Of the manager's 352, 249 are binary searches for the luminosity block of an assignment and for its end
([conditions](conditions.md)). All 352 are 35 million instructions a second at 100 kHz, so I left them.

## What remains

- A wrong type that is listed is used as it is.
- A partial front end that gets its triggers from hardware must count those of all types.
- The storage budget reserves the large fragments in flight on every node, since the last two nodes with space get them
  all. That is up to N/2 times what N evenly filled nodes need.
- The CSV of `talvik outcomes` lacks the type, because released scripts rely on its columns.
