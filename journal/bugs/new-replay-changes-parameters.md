# `replay` passes other parameters than were asked for

- **Found by** a tester (model), clients part. Scripts: `exports/replay_override_corrupts_parameters`, `exports/replay_reformats_parameters`.
- **Showed as** 243 of 392 different verdicts after `--set selection.parameters.cuts.1.divisor=7`, which was the present value; and as the refusal
  of an unchanged selection whose version hashes its parameters.
- **Cause.** The overrides were applied to an empty table, which was then merged into the run's parameters. An index thus became a key, and a
  replaced table kept its old keys. The result was always serialized again, in another format.
- **Fix.** Each override is applied to the run's own parameters. Their text is kept unless a value changes. Applying them to the recorded cluster
  file would be simpler, but a menu from `configure` has other parameters than that file.
- **Test.** `test_pass_the_recorded_parameters_with_only_the_overrides`.
- **Cost.** None.
