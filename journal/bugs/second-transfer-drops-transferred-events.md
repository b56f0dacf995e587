# A second transfer with an accepted loss dropped events that the destination had

- **Found by** a tester (model).
- **Showed as** fewer readable events at the destination, and exit status 0, after the cluster had lost a further file between two runs of `transfer --allow-lost-events`.
- **Cause.** A block with lost events was written again from the cluster alone, and replaced the better files.
- **Fix.** The stream files of the block at all destinations, with their `.replaced-ID` predecessors, are a further source of events. So a second destination is also completed from the first.
  Before it replaces a file, the job checks that none of its lost events is intact in that file.
- **Rejected.** Keeping whichever version has more events: two losses need not be nested, so each version can have events that the other lacks.
- **Limit.** An event must be in all its streams or in none. If one stream still has it and another has lost it, the transfer refuses the block and names the file.
- **Tests.** `EventSalvageTest.keep_transferred_events_that_the_cluster_has_lost_since` and `complete_a_destination_from_another_one`.
- **Cost.** None without a loss.
