# Open: the backlog before a mask stalls during a partial partition

- **Found by** a tester (model) of the mask fixes c8ed7484 and 2fb144b0. Scripts: `schedules/partial_partition_stalls_backlog_before_mask`,
  `schedules/short_mask_stalls_masked_source`.
- **Showed as** a backlog without outcomes 25 s after an automatic mask, while the managers and 11 of 12 filters could not reach the readout. 96d4b4e takes 0.3 s,
  because it stores those events without the fragments that the readout holds. A mask that is shorter than `manager.source_timeout` ends no stall either.
- **Cause.** A filter does not report a masked source as blocking, so blocks keep going to filters that cannot build them. The one filter that reaches the readout
  keeps it from being given up. In the second case, the triggers pass the mask's end before the timeout expires.
- **Not fixed, and not attempted.** A filter would have to report the sources that it lacks for each range of events, and the scheduler to assign by that. There was no time
  to test such a change of the event path. c8ed7484 widens the first case, and stays: before it, the same fault lost fragments, which is worse than dead time.
- **Test.** Both scripts are expected to fail.
