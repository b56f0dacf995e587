# `runs` and `log` listed an incomplete destination as whole

- **Found by** a tester (model).
- **Showed as** a normal row and exit status 0 for a run with `incomplete.json`.
- **Cause.** They tested only that the transfer had ended.
- **Fix.** They still list the run, since its records are whole, but name the gap and exit with 1.
- **Test.** `test_name_the_block_that_a_destination_lacks`.
- **Cost.** None.
