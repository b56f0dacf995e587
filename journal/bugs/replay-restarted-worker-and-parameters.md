# `replay` decides with other files or parameters than it says

- **Found by** a tester (model), by reading, and as a lead of an earlier round.
- **Showed as** a replay that went on with changed dependencies after a crash, and a plug-in named by `--set` that got the parameters of the built-in
  selection.
- **Cause.** Only the first worker's description was checked. Only `--plugin` replaced the built-in parameters.
- **Fix.** A restarted worker must have the first one's description. Any library replaces them.
- **Test.** `refuse_a_restarted_worker_with_other_files` and `give_a_plugin_no_parameters_of_the_builtin_selection`.
- **Cost.** None.
