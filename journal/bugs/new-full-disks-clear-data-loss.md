# Full disks end `data_loss`

- **Found by** a tester (model), copiers part. Script: `copiers/full_disks_clear_data_loss`. 92b5397 has it too.
- **Showed as** `single_copy` instead of `data_loss` for lost events, once both holders are below `storage.reserved_space`.
- **Cause.** Without room, `BatchFetcher::advance` asks no peer and records no loss. `Reconciler::finish_check` then replaces the known losses with none.

**Fix.** A loss changes only on evidence. A node without room [probes](new-data-loss-outlasts-restored-files.md) instead of
fetching, so it also notices a loss or a restoration while its disk is full. The same mistake cleared a loss while the other holder
was unreachable but not yet down; batches without a final answer now keep it.

**Rejected.** Keeping the previous losses without asking: a restored file would not clear them.

**Test.** `DiskFaultTest.change_loss_on_full_disks_only_by_the_answers_of_peers`.

**Cost.** A full node sends one small request for each missing batch in each check.
