# The backlog of a narrow counter took the numbers of later events

- **Found by** a tester (model).
- **Showed as** 100 to 300 incomplete events after the restart of a hung readout, and a needless resync.
- **Cause.** The new process's reference is the trigger's position. Fragments from over half a period before it got numbers beyond it.
- **Fix.** The trigger's query has the stamp of the event before that position. For its first second, the readout saves raw each fragment with such an old stamp and a later number.
- **Rejected.** The stamp in the manager's status: it can arrive after the backlog. Without the limit of a second, a front end whose clock was reset would count as silent, and get no resync.
- **Test.** `keep_backlog_of_narrow_counter_out_of_later_events`.
- **Cost.** A field in `TriggerBatch`. The raw fragments keep their wrong numbers, since the period is unknown.
