# A `load_conditions` member that returns `void` is never called

- **Found by** a tester (model), selections part, by reading.
- **Showed as** a plug-in table without `load_conditions`, so events were selected without conditions.
- **Cause.** `selection.hpp` detected the member only if its result converted to a string.
- **Fix.** It detects any public member that takes a run and a block, and a wrong result type is a compile error. A private member stays the class's own.
- **Test.** `ConditionsDetectionTest.detect_member_that_returns_no_version`.
- **Cost.** Such a source no longer compiles until it returns a version. Built libraries are unchanged.
