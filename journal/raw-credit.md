# A fragment is freed only if an event or a raw batch has it

## The problem

Testers (models) lost delivered fragments in six ways, although the manual said that a fragment which enters no event is saved raw. Three had one cause:
a release said only that an event was decided. The readout learned of one kind of omission, another stamp, from a separate message that was sent once.
It copied raw fragments to the heap, dropped them beyond 64 MiB, and lost them at its exit.

## Who knows which fragments entered no event

| Option | Verdict |
|---|---|
| The readout marks each event for which it has answered `lost` | It misses a wrong stamp or checksum, and a filter that gave up on a down source without asking. Of two attempts, it does not know the winner |
| The manager repeats its request from memory | A failover between the commit and the request loses it |
| A new manager reads the retained entries of the log | Trimming would have to wait for every readout, including dead ones |
| A ledger record for each acknowledgement | Exact, but it adds a record per source and entry just when many sources fail, and still needs a bound for a dead readout |
| **The checkpoint has a bounded superset. The active manager starts from it, adds exact ranges, and drops what a readout acknowledges** | No new record, and nothing in a healthy run |

Each status to a readout has all its unacknowledged ranges, so it needs no state of its own, and a restarted readout is told again.
If they exceed 8,192 intervals, the status releases only the events before the first omitted one.

The superset has 2,048 intervals for all sources together, and joins the oldest. If a failover finds more than that unreleased, the readout also saves
some fragments that are in their events. That is the safe direction.

## Where raw fragments wait

They are in a third spill area of the readout's buffer, so they survive the process as the events' fragments do. The directory has the batch number in place
of the event number. A later process therefore sends the same batches, and readers skip a repeated one by its hash. A tombstone covers a kill during the removal of a batch.

| Fragment | Bound |
|---|---|
| Held, and missing from its outcome | It keeps its slot, and so its credit, until the queue is below 32 MiB |
| Late, or with an implausible number | It has no slot. The readout stops reading while 64 MiB wait, as it does with a full buffer. A mask lifts that, so a flood can be ended |

A kill between the copy to the queue and the erasure in the buffer repeats that one fragment.

## The stop

A run with an exact count used to stop after `manager.source_timeout` without a saved batch, so that a full disk could not keep it open. That discarded
data which cannot be replaced, in order to save an operator one command. Now the run waits for a readout that has raw fragments, as it waits for an undecided event,
which needs the same filter and storage nodes. `raw_tail_unsaved` names the readout, and a mask gives up its fragments.
No design can both stop without storage and keep them: the next run needs the readout's memory, and a stopped run's ledger is final.

## A raw batch belongs to a luminosity block

An outcome's batch is resolved by the decision of its events, and pruned with their block. A raw batch had neither, so it waited for the end of the run.

| Option | Verdict |
|---|---|
| A deadline of so many ledger entries | A paused run writes few entries, and a prune would need a new field |
| A record that prunes raw batches | A second kind of receipt, and it resolves no uncommitted batch |
| **The key names a block. The manager commits the batch only until it commits that block** | No new record or field. A closed block's raw batches are final, so its transfer and its receipt cover them |

The readout names the block after the open one, and a later one if its writes have recently outlasted blocks. The rest of the key is a counter and the source, because the 40 remaining
bits are too few for random keys in a tail of 2 million batches. Keys of earlier releases are in another range, and still belong to the whole run.

My first version saved corrupt fragments without this, and `test_raise_busy_while_the_open_block_can_still_be_stored` stalled with full disks.

## What is still lost

`RawChecker` makes each simulated run check the rule. Of the seeds below 8,000, it failed one, and now exempts that case, which `SaveFragmentsOfLaggingPartialSourceThatMissesAnnouncements` shows. A source with `trigger_types` lags while its readout misses
the trigger's announcements. The readout keeps a fragment under the number of an event that the source does not answer. That outcome does not lack the source, so the release frees the fragment.
The readout could only save every unverified fragment, although nearly all of them are in their events. [It now does](bugs/raw-unverified-fragments.md).

## A fragment that is later than `readout.gap_timeout`

Its event is incomplete, and it is saved raw. A lost fragment and one that comes later than any given timeout look the same until that timeout, so an event
can only wait for ever or be decided without it. Storing such a fragment until the release would gain only the milliseconds until a filter asks, and would use a slot
that credit has promised to another event. The manual no longer says that any reordering is harmless.

## Costs

A healthy run has 28 more bytes per exchange of statuses. A source that loses fragments faster than one raw batch at a time can be saved, about 100 MB/s,
now causes dead time. Fragments with a wrong checksum are saved too. The buffer's file is larger by a sparse area of 128 MiB and its directory.
