# `data_loss` names intact events after their holder has returned

- **Found by** a tester (model), maintenance part. Script: `maintenance/data_loss_outlasts_holder_return`.
- **Showed as** that alarm, and the advice `--allow-lost-events`, until the end of a repair.
- **Cause.** The losses of a ledger file were replaced only when its next check had fetched all batches.

**Fix.** The StorageChange that marks a node as up discards the losses that name it. Those batches still count as missing.

**Test.** `test_clear_a_loss_when_the_other_holder_returns_during_a_repair`.

**Cost.** If the node returns without them, `single_copy` stands for `data_loss` until the next check ends.
