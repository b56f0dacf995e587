# `talvik replay` succeeded although it compared no event

- **Found by** a tester (model).
- **Showed as** exit status 0 at a destination whose streams drop fragments, also with a selection whose every verdict differs.
- **Cause.** The status counted only differences.
- **Fix.** It is 1 if every event was skipped. A range without events still gives 0.
- **Test.** `test_fail_replay_that_skips_every_event`.
- **Cost.** None.
