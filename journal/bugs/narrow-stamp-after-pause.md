# A narrow stamp was extended by the present time

- **Found by** a tester (model).
- **Showed as** 600 incomplete events after a readout's pause of 3.2 s, with stamps of 32 bits.
- **Cause.** `run_time_ns` was the time of the read, although the fragments had waited.
- **Fix.** It is at most 100 ms after the later of the last fragment's stamp and the last read that found nothing. A read of waiting fragments covers about 20 ms of triggers.
- **Not covered.** A front end that itself keeps its fragments for half a period, and the backlog that a new process finds. The known triggers cannot help: a silent front end may have lost its fragments instead, and then the present time is right.
- **Test.** `estimate_stamps_of_fragments_that_have_waited`.
- **Cost.** A backlog below 13 kHz is read in smaller batches.
