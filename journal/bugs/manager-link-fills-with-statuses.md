# Statuses keep an overloaded manager's link full

- **Found by** a tester (model), with 400 filters at 10 kHz behind a link of 7.5 Mbit/s. The farm decided 0 to 6% of what 40 filters did there.
- **Cause.** Nothing that the manager sent or asked for followed its capacity. A late answer made a storage node unwritable, that change went to every filter, and it delayed the next answer.
  A late readout likewise made every filter report its probes.

**Fix.** [Admission control](../overload-of-manager.md), which also lists the wrong guesses. No broadcast is sent into a long queue, a filter sends a routine status only when it is asked,
and the manager's own queue makes no peer silent. The same ends the overload of the manager's processor, in which it assigned events twice.

**Tests.** `test_control_limits.py` and `AdmissionControlTest`.

**Cost.** An overloaded manager adds up to 0.5 s of latency, for up to 1.5 s beyond the overload. Meanwhile it may notice an idle filter that hangs only after 32 s, or at its next block.
`TriggerControl` has two more fields.
