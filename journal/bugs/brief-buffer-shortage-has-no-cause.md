# A buffer that fills only briefly causes dead time for `unknown`

- **Found by** `test_one_small_buffer_is_charged_to_its_readout`, which failed once in the suite and in 1 of 12 repetitions.
- **Showed as** 0.25 s of dead time for `unknown` and 0.07 s for `readout:2`, whose buffer held 37 ms of events.
- **Cause.** The manager named the buffers only for 500 ms after it had seen a busy trigger or a buffer 85% full, and it looks ten times a second. A shortage of a few milliseconds fell between two looks, or ended before the trigger had the diagnosis.
- **Fix.** The trigger gets that cause in advance if the run's offered rate fills the smallest buffer within the age up to which no event counts as delayed. This replaces the sample of the occupancy. The status names the buffers as its `bottleneck` only after a busy trigger.
- **Wrong guess.** Overload of the host. The faster the host, the briefer the shortages, and the larger the share of `unknown`.
- **Rejected.** Naming the buffers whenever nothing else is measured: a wait for the manager or the hardware would be charged to buffers that hold seconds.
- **Test.** `BlameRace.NameBuffersThatFillOnlyBriefly`.
- **Cost.** With such a small buffer, the first 100 ms of another stall are charged to it instead of `unknown`. The first 100 ms of a run still have no diagnosis.
