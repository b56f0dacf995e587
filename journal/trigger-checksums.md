# The ledger commits a checksum of each trigger file

It replaces the [lineage](trigger-lineage.md).

## Problem

A trigger file was trusted because of its path, and a `lineage` file beside it listed exceptions. Four known
issues came from that:

| Case | Why the lineage missed it |
|---|---|
| The transfer publishes a replacement file without times while the node with the copy is down | A restarted trigger wrote a whole file for each closed block that it lacked. Nothing told it from the original |
| A lost run's files are read for a new run with its number | Readers kept the "confirmed" blocks of any lineage, and cannot compute `run_id` |
| Both copies of the lineage are damaged | That looked like a release without lineages, which was trusted |
| Another cluster's disk from before ledger version 5 | As for the lost run |

Each had been narrowed by a further rule. All four are one fault: the evidence lay on the disk that it was to judge.

## Options

The figures are arithmetic, at 4 bytes for a time and 2 for a type. I built only the second option.

| | Times in the ledger, and no trigger disk | A checksum in the ledger. **Chosen** |
|---|---|---|
| Through etcd, at 100 kHz / 1 MHz / 4 MHz | 0.4 to 0.6 / 4 to 6 / 16 to 24 MB/s more, on each of three members, with one write in flight | 8 bytes for each TriggerProgress: at most 400 bytes/s at any rate |
| An entry of a 10 ms interval, at 4 MHz | 160 to 240 kB more, in front of every outcome's commit | Unchanged |
| The ledger of 10 hours at 100 kHz, on every storage node | 14 to 22 GB more. It has about 2 bytes for each event today, so every ledger scan reads at least 3 times as much | Unchanged. The copies have the same 14 to 22 GB, but only readers of times open them |
| An outage of the log of 20 s | Hardware goes on firing, and its records are only in the trigger's memory. The interface asks hardware to keep 250 ms | They are synced within a tick |
| The audit's recount | The ledger is compared with itself | Two records, as before |
| Code | About 1,200 lines fewer, but the readers of trigger files stay for four releases | 126 lines more, because the rules for earlier releases stay |

The outage decided it: without the disk, a kill of the trigger during an outage of the log loses times that survive today.
Packing the times as differences would save about half of the bytes, and change none of that.

## Design

- `TriggerProgress::checksum` is the CRC-64 of the block's file up to the last chunk that it covers. A reader uses a file
  only up to that point, and only if the checksum matches. So an open block is verified too, which the lineage's journal had
  thought impossible for a comparison with the ledger.
- A closed block's file is never written again. A trigger that lacks it makes up the totals only in memory.
- A restarted trigger needs a weaker test, because one damaged chunk must not cost the times of the whole open block.
  Each chunk has the checksum from which it continues. One intact chunk that begins or ends at the committed checksum shows
  that the file is of the ledger's history, since a file never holds two histories. Before the first commit, `run_id` serves.
- Files of another history are renamed only before the first write, which follows the committed claim. So the status of an
  outdated manager cannot hide the record of a running run, and the trigger no longer changes its incarnation when it reads again.

### Data of earlier releases

It has no checksums. `format/released_lineage` still applies its lineage, and a damaged one now hides the trigger's files; the
storage nodes have the copies. A closed block's file must also have the ledger's boundaries, vetoes, paused time and dead time.

**Limit.** A file of another cluster or of a lost run with exactly those totals passes. The ledger of those releases has nothing else
that depends on the times, so no reader can tell the two apart. The audit still compares the times with the stored fragments.

### The copier

It asked the nodes which files exist, and guessed from their contents when to stop asking. Now the ledger lists the files, and each is
one task. One thread takes the newest from the trigger. Another asks all nodes for those that the trigger lacks, so a hung storage node
delays no new copy. With one lost file and a paused storage node, a node lacked up to 40 blocks of 0.5 s before, and the test now
demands under 16.

The transfer of an open run takes an event's flags from a copy, or else from the ledger's TriggerRestart records, and never from the
trigger. With a paused trigger it took 10.3 s before.

## Wrong guesses

- I first chained the chunks by the hash of the previous record. A repair then has to link the later chunks anew, and a second crash
  before the next commit leaves no chunk with the committed hash.
- I first seeded the first chunk's checksum with `run_id`. With that chunk damaged and nothing committed, all later chunks were
  discarded. Each chunk now has `run_id`.
- The trigger read the previous block's file for the end of the run. On a lost run's disk, that would end the new run.
- The copier first counted a run whose index it could not read as uncopied. After the loss of one ledger file on every node, the cluster
  never settled again (`test_list_the_other_runs_if_one_has_lost_a_ledger_file_before_its_summary`). It now copies the files of a stopped
  run that the remaining entries can verify. A retired disk is not released meanwhile, because it may have the other files.
- I first copied a block as soon as the next one had progress. The simulator showed why that is too early; see below.

## Triggers that the generator never sent

The generator commits triggers up to `trigger.lookahead` before it sends them. If its disk is lost then, the next process sends them with
other stamps. When the first disk returned, its file had the committed checksum and the first times. The simulator found that in 2 of
2,500 seeds. The claim now [revokes those checksums](bugs/attack-trigger-checksums.md).

## What it costs

- A reader takes nothing from a damaged file, where it took the chunks before the damage. That needs damage on the trigger and on every
  storage node. The transfer keeps the damaged file.
- If the last committed chunk is damaged, none follows it, and the last process wrote no intact chunk of that block, a restarted trigger
  declares the open block's times lost. It keeps the file under another name.
- A reader of the last run's times reads that run's ledger once more, because only earlier runs have a summary. `talvik event` avoids
  that: it searches backwards from the outcome for the progress that covers the event.
