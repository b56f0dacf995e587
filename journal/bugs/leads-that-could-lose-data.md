# The leads that could lose data

[leads.md](../leads.md) had twelve, from commit 35c09291. Each was compared with the code at 3d9bedcf. A result without a test is from reading alone.

| Lead | Result |
|---|---|
| Test triggers for a partial source make events of a second failed source incomplete | Real, and [fixed](new-test-triggers-for-two-sources.md) |
| `handle_pending_request` gives up a source for a whole assignment | Real, and [fixed](down-source-given-up-for-whole-assignment.md) |
| A cold start does not wait for a node whose retirement is incomplete | Real, and [fixed](new-cold-start-ignores-retiring-node.md) |
| `check_retirements` takes a node that still fetches the ledger as healthy | Obsolete. It is only a first check. The manager defers the retirement until every other node has compared the whole ledger with its disk (`may_retire`), and nothing deletes the retired node's ledger |
| No retirement waits for the summaries of retired runs | Obsolete. A node reports no `checked_sequence` until `has_checked_summaries` |
| A full node counts as settled without its copies of the trigger record | Obsolete. Some settled node must have them, and `trigger_record_uncopied` names the others |
| The daily scrub, or a read that hangs, stops the copies of new trigger files | Obsolete for the scrub: a pass takes the latest file first, and lasts at most 1 s. A read that hangs stops one node's copies, and every other node makes its own |
| A starved readout lets its fragment timeouts run at full rate | Obsolete. It reads its source before it expires an event, and each fragment starts the timeout again (`expire_only_source_timeout_after_the_last_progress`) |
| A block that closed just before the loss of the trigger's disk has no times | A documented limit: the times that no storage node has copied are lost. The block's totals are in the ledger |
| A watchdog that dies is not restarted | A documented limit, which `test_close_interrupted_run_after_launcher_is_killed` covers. It takes the loss of both the watchdog and the launcher |
| Records that a plug-in holds at a power loss are not read | Within the plug-in's contract. The records below each reported counter are read. Later events are counted from their fragments, or saved raw |
| The example's source connects only at `START` and `JOIN` | It costs what any dead source costs: the source goes down, and the trigger is held. It stays a lead, among those that stop the cluster |
