# `talvik down` frees a recovered buffer while no manager answers

- **Found by** a tester (model).
- **Showed as** exit status 0, and the loss of all recovered fragments, after a readout had crashed during a hang of the managers and the trigger node.
- **Cause.** A new process took `run.lock` only once a manager or the trigger had named the run.
- **Fix.** It takes the lock at its start if the [buffer's flag](down-frees-buffer-between-processes.md) is set, before any plug-in's `create`, and keeps both until a manager has told it the state of the run.
- **Test.** `test_down_refuses_recovered_buffer_while_no_manager_answers` in `tests/cluster/test_readout_protection.py`. It failed before.
- **Cost.** None beyond that of the flag.
