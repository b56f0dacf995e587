# `down FILE` and `reload FILE` reach only some supervisors of a machine

- **Found by** a tester (model).
- **Showed as**, with two `[[host]]` tables on one machine: `down --force` left the later table's nodes running; a refused `down` had already stopped the managers; `reload` reported success and started no filter.
- **Cause.** `down` went in table order and returned at the first status other than 0, which a forced stop also gives. `reload` took the first table only.
- **Fix.** `down` begins with the tables that have readouts, because only they can refuse, and ends early only if that supervisor still runs. `reload` asks all supervisors at once, because each may wait for the others. Both return the worst status.
- **Test.** `tests/cluster/test_local_supervisors.py`.
- **Cost.** None.
