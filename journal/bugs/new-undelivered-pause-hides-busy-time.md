# A pause that never reached the hardware absorbs its later busy time

- **Found by** a tester (model), probes part. Script: `probes/undelivered_pause_hides_busy_time`.
- **Showed as** 0.01 s of dead time instead of 2 s, after an outage of the link without triggers. The fix of
  [the opposite case](new-pause-without-triggers-becomes-dead-time.md) introduced it.
- **Cause.** A pause without an acknowledgement counted as obeyed if no trigger contradicted it. Hardware that obeys a pause of 2 s, and
  hardware that misses it and is later busy for 2 s, give the same counters and records. No rule on those is right for both.

## Fix

The plug-in's optional `get_paused_time` gives the hardware's own time in PAUSE. Its increase bounds the pauses that count as obeyed.
The UDP example has it.

| Rejected | Because |
|---|---|
| Only an acknowledged pause counts | It brings back the opposite case, which needs no busy time and is likelier |
| Send no PAUSE to silent hardware | Hardware whose replies alone are lost would fire through the pause |
| A field in `talvik_trigger_counters` | A rebuilt plug-in that assigns the whole struct would write beyond that of an earlier host, and report 0 |
| Add the time to `uncertain_live_time` | The live time is exact, and the block would become bad |

**Test.** `HardwareDeadTimeRace.KeepBusyTimeAfterUndeliveredPause`. **Cost.** The example's status datagram has 8 more bytes.

**Open** for a plug-in without that function, for which the cause shows that no fix exists.
`KeepBusyTimeAfterUndeliveredPauseWithoutPauseCounter` is expected to fail.

What this entry leaves open is settled in [unmeasured-time.md](../unmeasured-time.md).
