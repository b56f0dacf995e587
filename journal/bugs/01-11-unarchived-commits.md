# 1.11 `restore-log` makes events incomplete that were accepted or rejected

**A proven limit.** The data is kept. The outcomes are not, and cannot be.

- **Found in** the project's own records. It has no script. The test below reproduces it, by putting earlier archives back
  under a killed cluster.
- **Showed as** accepted events that were incomplete after the restoration. The nodes then deleted both staged copies.
- **Cause.** A commit is final on etcd's disks, and reaches the archives up to 50 ms later, or later still if the storage
  nodes are down. Once all etcd disks are lost, no disk has those commits.

## What is fixed

- Before a node archives the `restore-log` entry, it copies each staged batch that the ledger leaves undecided to
  `unrecorded/`. It does so in the job of that append, so a crash cannot leave the entry without the copies.
- A node answered a query from its ledger file in the page cache. It now waits for the sync, so an outcome that
  `talvik event` has returned survives. The history check's `--lose-log` no longer drops those answers. It kills processes
  only, so no test has a power loss in that interval.

## What is not

The status may have counted outcomes that change, and no Talvik tool reads `unrecorded/`. I considered these, and built none:

| Option | Obstacle |
|---|---|
| Commit outcomes from the staged batches | A block without a kept event leaves no batch. A batch lacks the block's payload size, its counts before the prescales and the reasons for missing sources, so the ledger would get invented values |
| Show only archived counts in the status | The events are lost all the same, and the status would stop while the storage nodes are down |
| Count a commit only once it is archived | Every event would wait for a further sync, and nothing would commit without storage nodes |

## Why no restoration can keep those outcomes

Suppose that every disk that holds a commit is lost. `restore-log` is a function of the remaining disks. So it is wrong for one of
any two histories that leave the same disks and commit different outcomes. There are such pairs for both outcomes:

- **Rejected.** In one history, a filter rejects event E and the commit follows. In the other, the readouts die first, and E is
  committed as incomplete without a fragment. A rejection writes nothing but its commit, so the remaining disks are equal.
- **Accepted.** Filter A stores E on two nodes. In one history its report is committed. In the other, A pauses before it reports,
  a second filter's attempt misses a source or rejects E, and that is committed. A selection need not be deterministic. The
  storage nodes learn which attempt has won only from the commit, so both keep A's batch.

Accepting every staged batch would therefore publish events that a client was told were rejected. Marking them incomplete and
keeping their data is the one answer that asserts no verdict which the disks do not prove.

What remains is to put a commit on more disks before it counts, the third option above. That changes how many disks must be lost,
from all of etcd's to those and two archives, and not the result: the test, which also rolls the archives back, would still fail.
The manual promises a commit while one disk that holds it remains, and `etcd_members` already sets that number.

**Tests.** `test_keep_both_copies_of_events_whose_commit_is_lost`. `test_report_events_whose_commit_is_lost` checks that the
events are incomplete, the ledger has the action, the audit warns, and `good-blocks` omits their blocks. The audit's warning was missing.
That test replaced one that was expected to fail, because it demanded the outcomes that no restoration can know.

**Cost.** A query waits for a ledger sync that is in progress. `unrecorded/` stays until an operator removes it.
