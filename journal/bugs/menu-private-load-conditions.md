# A private `load_conditions` is ignored

- **Found by** a tester (model). Script: `clients/private_load_conditions_is_ignored`.
- **Showed as** good blocks whose verdicts ignored the conditions.
- **Cause.** The helper detected an optional member by an expression that compiles only if the member is usable.
- **Fix.** All six optional members are detected by name: the name is ambiguous in a class that derives from the selection and from a list of the
  names. The call then gives the compiler error. A Python selection is refused if only its instance has such a method.
- **Test.** `detect_members_that_cannot_be_called`. The Python case has no test.
- **Cost.** A `final` selection class no longer compiles, because we know no way to see its private members. Built libraries are not affected.
