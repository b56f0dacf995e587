# `ctl prescale` cannot name a path such as `njets>=2`

- **Found by** a tester (model), exports part: `prescale_refuses_path_with_equals_sign`.
- **How it showed.** `ctl prescale 'njets>=2=10'` exited with 2, and blamed the value.
- **Cause.** A name ended at the first `=`.
- **Fix.** The manager takes the longest name of the menu that an `=` follows. `ctl` lacks the names, and checks only the last value.
- **Rejected.** Ending the name at an `=` that a number and a separator follow would split `njets>=2 && ht>100`. Refusing such names would break existing plug-ins.
- **Tests.** `test_prescale_path_whose_name_has_equals_signs`, `parse_longest_known_name`.
- **Cost.** A mistake before the last item is refused by the manager, so `ctl` exits with 1 instead of 2.
- **Open.** Separators before a name and blanks after it are not part of it. A path whose name has them takes its prescale from a menu file.
  `test_prescale_path_whose_name_has_an_outer_separator` is expected to fail.
