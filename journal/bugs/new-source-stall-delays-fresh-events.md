# After a source stall, new events wait for the backlog

- **Found by** a tester (model), backlogs part. Script: `backlogs/source_stall_delays_fresh_events`.
- **Showed as** a recovery of 2.4 to 3.1 s instead of 0.2 to 0.6 s after a stall of 1 s, in 14 of 21 runs. No data is lost.
- **Cause.** A regression of [another fix](new-slow-source-stalls-complete-events.md): the scheduler defers nothing while a source is late.
  It learned of the stall's end only from the readout's next periodic report. Meanwhile, old events filled the filters' credit in enlarged
  blocks. The blocks behind them were late too, so `BacklogPolicy` gave the backlog all credit.

**Fix.** A readout that has reported a lag reports at once when its source has caught up. The wait of undelivered events no longer enlarges
their block. The script now recovers in 0.02 to 0.44 s.

**What failed.** The block size alone did not help after a stall. The report alone did not help after an automatic mask: 2,858 and 3,186
events were late, against 1,677 and 1,798 with both.

**Tests.** `SourceFailureRace.DecideFreshEventsInTimeAfterAutomaticMask` and `BacklogRace.DecideFreshEventsInTimeAfterSourceStall`.
The latter's triggers are periodic, as in the script. My draft had Poisson triggers, and
one of its four seeds had late events also with the regression's rule disabled. That seed offered about 83% load instead of 75%.

**Cost.** One more report at the end of each lag.
