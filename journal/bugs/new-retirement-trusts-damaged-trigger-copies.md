# A retirement released the last intact copy of a trigger file

**Found by** a tester (model), backups part, as a lead. Script: `backups/retirement_trusts_damaged_trigger_copies`.

**Symptom.** After the trigger's host was replaced, one trigger file got a flipped bit on two of three storage nodes.
The audit was clean, `talvik reload` released the third node's disk, and the file was lost.

**Cause.** A node verified its copies only at its start and once a day, but reported `trigger_copy_sequence` for each
storage change. The audit read only the first intact copy.

**Fix.** After a storage change that leaves a node down, the copier reads each of its copies before it reports that
sequence, and replaces the damaged ones. The audit warns of the damaged copies of a file that the trigger no longer has,
if one intact copy is left.

**Rejected.** Restarting the daily scrub: it reads everything in one pass, and would hold up the copies of the open run
just after a node has failed. Verifying only when `cluster.retired` changes: this host may be reloaded last.

**Test.** `test_repair_damaged_copies_before_releasing_a_retired_node`.

**Regression.** The first form also reopened a run for a whole copy that is not original. That asks every storage node,
so a silent one stopped the copies of the open run for 20 s. Found by a tester (model), domains part:
`silent_node_delays_trigger_copies`. Test: `test_skip_a_silent_node_when_verifying_copies`. Accepting each whole copy
was not enough: the test also loses a file on every node, so the copier now remembers and skips such files. A newly
damaged copy still reopens its run, with that delay if the trigger lacks the original.

**Cost.** After such a change each node reads its trigger record once, in slices of 100 ms, and a retirement waits for
that. The reads may come from the page cache. The audit reads two copies of each file that the trigger lacks.

`domains/lost_trigger_times_block_retirement` has the same cause as `domains/silent_node_delays_trigger_copies`, and passes with that fix.
