# Full disks end `data_loss` (open)

- **Found by** a tester (model), copiers part. Script, expected to fail: `copiers/full_disks_clear_data_loss`. 92b5397 has it too.
- **Shows as** `single_copy` instead of `data_loss` for lost events, once both holders are below `storage.reserved_space`.
- **Cause.** Without room, `BatchFetcher::advance` asks no peer and records no loss. `Reconciler::finish_check` then replaces the known losses with none.

No fix has been tried. One could keep the previous losses of the unpruned batches that a check did not request.
