# The late prune

The known bug read: "a prune commits after its verification has expired". [Its fix](irreversible-steps.md#a-prune-that-commits-late) made the
manager decide only on a fresh receipt. [The attack](bugs/attack-irreversible-steps.md#the-late-prune) left the rest open: the write that carries the
decision can commit at any later time. This entry decides whether that rest is a bug or a limit. It is reasoning; nothing was measured.

## What can be lost

The transfer last checks the files at time V. The manager writes the deletion at W, at most 10 s later, and only after the log has
committed an announcement since V. A storage node unlinks its copy at U. A stall of etcd, a node that is down, or a hung disk makes
U - W as long as it lasts.

The kept events of the pruned blocks are lost exactly if every destination loses them after V: both of two, or the one that was declared
`--redundant`. No failure of the cluster is enough, and no event outside the receipt is affected.

## The delay loses nothing

Take any history with a late deletion, and the same history with U = W. The destinations fail at the same times.
In the second history the cluster's copies are gone from W on.

I first assumed that no step of the cluster affects the destinations. That is false: in the first history, a transfer whose receipt has expired verifies
again, and rewrites bad files, perhaps while the late deletion removes the copies that it reads. Two rules keep such a rewrite from losing an event.
`keep_different_file` renames the old file, even a damaged one, and does not delete it. `confirm_loss` refuses a block that is pruned, so its absent events are not listed as lost.

With these rules, the second history loses every event that the first one loses. The first one can lose fewer, if the rewrite succeeds.
So a late prune is never worse than a destination that fails one instant after a timely one.

The destinations fail at other times in one case: a person empties the destination *because* the run shows as not pruned. That is a wrong answer, and is
treated below.

## No design deletes only while a destination is intact

Assume that a design frees space when nothing fails, and that any process or disk can pause for any time, as the fault tests do.

1. Take a history without faults. Some node issues the `unlink` of the last copy. Stop the history just after that call.
2. Let the disk hang, and let all destinations fail. Every process has seen exactly what it saw before, so the call is still issued.
3. Let the disk resume. The copy is deleted, any time after the last verification, and while no destination has it.

A lease or a check of the clock is one more step before step 1, and so changes nothing. A rename into a trash directory moves the
argument to the call that empties it. Only a design that never deletes escapes, or one whose destinations promise not to fail.

## What a larger design would buy

Storage nodes could delete only within seconds of a confirmation that bypasses the log. The window would then exclude stalls of etcd, and
keep those of the node and its disk. That saves events in one case: the log stalls in the few milliseconds between two entries, *and*
all destinations fail during that stall. Without the stall the same failure loses them under every design, so the gain is luck, and no
promise gets stronger. The price is a state "pruned but kept" in the repair and in every reader, and a node that was down could not
free its space once the files are on tape. I did not build it.

## What the product says

| It can know | It says | Test |
|---|---|---|
| The archives end with an announcement, so etcd may hold the deletion | The audit warns. Before, it was clean, and the run showed as not pruned | `AuditTest.warn_of_announced_deletion_until_it_commits` |
| A running manager cannot confirm its last write | `talvik runs` and `log` say so and exit with 1, as before | |
| The commit was confirmed after the receipt's expiry | The manager commits a notice with the delay, which `talvik log` and the audit show | `DeletionRace.RecordThatSecondWriteCommittedAfterExpiry`, `AuditTest.warn_of_deletion_that_committed_late` |

The absence of a notice proves nothing: a successor does not know when its predecessor's write committed. A record of each *timely*
commit would make the absence meaningful. But it costs a third entry for each deletion, and would raise a warning after an ordinary
restart, about a delay that loses nothing. `good-blocks` is unchanged, because no event is known to be lost; the audit of the
destination decides that.
