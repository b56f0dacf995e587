# `replay` passes other parameters than were asked for

- **Found by** a tester (model), clients part. Scripts: `exports/replay_override_corrupts_parameters`, `exports/replay_reformats_parameters`.
- **Showed as** 243 of 392 different verdicts after `--set selection.parameters.cuts.1.divisor=7`, which was the present value; and as the refusal
  of an unchanged selection whose version hashes its parameters.
- **Cause.** The overrides were applied to an empty table, which was then merged into the run's parameters. An index thus became a key, and a
  replaced table kept its old keys. The result was always serialized again, in another format.
- **Fix.** Each override is applied to the run's own parameters. Their text is kept unless a value changes. Applying them to the recorded cluster
  file would be simpler, but a menu from `configure` has other parameters than that file.
- **The first fix was incomplete,** as a tester (model) of it showed. It still tried each override on the recorded file, which refused an array element
  that `configure` had added (`votes/replay_refuses_configured_parameter`). It also ignored the parameters in `--set selection=TABLE`, a regression
  (`votes/replay_ignores_selection_table`).
- **A third gap was older** (`domains/replay_ignores_value_of_cluster_file`). An override of the built-in selection was detected by its difference from the
  recorded file, so one that undid a `configure` was ignored. `seed` and the keys of `[selection]` that affect a verdict now count whenever they are given.
  Counting `fragments.class` too was undone: it reset the other classes to the file's fraction (`revocations/class_override_resets_configured_fractions`).
- **Tests.** `test_override_a_configured_value_with_that_of_the_cluster_file`, `test_pass_the_recorded_parameters_with_only_the_overrides`, `test_override_the_parameters_of_a_configured_menu`.
- **Cost.** None.
