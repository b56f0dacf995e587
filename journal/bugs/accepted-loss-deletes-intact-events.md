# An accepted loss deleted the intact events of a damaged batch

- **Found by** a tester (model).
- **Showed as** tens of events declared lost and pruned by `transfer --allow-lost-events --prune`, after one flipped bit in each copy of a batch, in two different events.
- **Cause.** The search before a loss accepted only whole batches, although each event has its own checksums.
- **Fix.** For each batch that no node can serve, the transfer asks every storage node for the events that are intact in any of its files (`search_events`). The node scans the batch, and every
  range that no intact header assigns to another batch, so a damaged batch header or a truncated file hides nothing. An event is used only if its flags, paths and missing sources equal the ledger's.
  A node that fails this search counts as silent, and needs `--give-up`.
- **Rejected.** A repair that merges the two copies on the storage nodes: it restores a batch only if *every* event has an intact copy, so one event that is damaged twice would still cost all the others.
  A route that returns the damaged bytes: it needs the names of quarantined files in a URL, and sends holes.
- **Not covered.** An event that is damaged in both copies is lost, even in different fragments. Raw fragments [were added later](accepted-loss-deletes-raw-fragments.md).
  A file with an unreadable sector makes its node fail the search.
- **Tests.** `EventSalvageTest.lose_no_event_*` and `lose_only_the_event_that_is_damaged_in_both_copies`.
- **Cost.** One request to each storage node for each unreadable batch, and only with `--allow-lost-events`.
