# Outcomes of single events

## The problem

A block's outcome waited for its slowest event and for its storage write,
and an event of 2 s pinned everything behind it in every readout. But a
`BlockOutcome` record has 49 bytes, which would be 4.9 MB/s of ledger for single events at 100 kHz, and
readers, the audit and storage all assumed ranges of events.

## Options

| Option | For | Against |
|---|---|---|
| A bitmap of decided events in `BlockOutcome` | One record type | Every reader changes. A filter reports about one event per message, so it saves no bytes |
| One bitmap per entry, without the filter | About 1 B per event | `talvik event` and the alarm on a failing filter lose the filter |
| **One record per entry with packed ranges** | Readers still see ranges, through `for_each_outcome` | Payload bytes are exact only for a whole record |

The first two were estimated, not built. The third codes each gap with an Exp-Golomb code, and each length
and assignment count with an Elias gamma code. With 1,500 filters and 1 in 15 of the events in flight
decided per entry, a unit test holds it under 2.5 B per event, of which the filter takes 11 bits.
In the simulator, the whole ledger of `production_tail.toml` has 2.3 B per event. The record lists its
masked sources once; otherwise a masked subdetector of 50 sources would add 550 B to each event.

## A batch wins or loses whole

The design allowed a stored batch to hold winners and losers, and to publish only the winners. That
would have changed publication, repair, relocation and the audit, whose unit is the batch. Instead a
batch holds only consecutive kept events, and the manager refuses it if any has an outcome already.
With 1% accepted, almost every batch is one event, so a refusal repeats no other work. The price is
more batches where events are small, each padded to 4 KiB; [storage-credits.md](storage-credits.md)
has their cost.

## Release

At 100 kHz the decided set has thousands of holes, and sending them all to 400 readouts ten times a
second would take about 250 MB/s. But nearly all holes are young, and close by themselves. The release
state therefore lists the oldest 16, and further ones up to 512 only as far as each frees at least
32 events. It is cumulative, so a lost message pins nothing.

Not solved: about 20 stuck events that lie close together stop the release. That stalled only a buffer of
about 100 events.
