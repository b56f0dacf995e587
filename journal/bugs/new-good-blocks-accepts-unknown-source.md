# `good-blocks --sources` accepted a readout that no run has

**Found by** a tester (model), exports part, as a lead.

**Symptom.** It printed `{}` and exited with 0, where Python raises an error.

**Cause.** A run without that readout has no good block, and nothing checked that any run has it.

**Fix.** Each page says whether one of its runs has the readouts. The command exits with 2 if none does.

**Rejected.** An error for each such run: a range may begin before the readout was installed.

**Test.** `test_refuse_a_source_that_no_run_has`.

**Cost.** One more member in the answer of `/v1/good-blocks`.
