# During a hold, `stall` blames the held source for unreachable storage

- **Found by** a tester (model), holds part. Script: `holds/stall_blames_held_source_for_storage`.
- **Showed as** 15 of 15 alarms that advised a mask while the filters could not reach a storage node.
- **Cause.** `explain_slow_storage` blamed any unmasked down source for every wait for storage.
- **Fix.** Incomplete events load all storage nodes alike. So a node that blocks the filters, hangs or does worse than all others comes first.
- **Rejected.** To blame the source only if the oldest event follows its failure would still be wrong if the storage node fails second.
- **Test.** `SourceFailureRace.BlameUnreachableStorageForStallDuringHold`. **Cost.** None.
