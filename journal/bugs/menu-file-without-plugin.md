# A menu file with parameters and no `plugin` switches to the built-in selection

- **Found by** a tester (model), as a lead of the clients part.
- **Showed as** a committed `configure`, and runs of the built-in selection.
- **Cause.** A menu file replaces the whole menu, and the built-in selection ignores `parameters` and `files`.
- **Fix.** Either key needs `plugin` in a menu file.
- **Test.** `refuse_parameters_without_a_plugin`.
- **Cost.** None.
