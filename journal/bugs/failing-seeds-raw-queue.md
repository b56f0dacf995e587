# Eleven failing seeds of two sweeps

Each was traced on the code on which it failed. A change of timing changes a seed, so where possible only the fix was applied to that code.

## At babd64e6

| Seeds | Cause | Evidence |
|---|---|---|
| 500009228, 500012157, 500015043, 500018997, 500019554: `lost fragment` | The check. In each, the fragment had moved to the raw queue, and the simulator then flipped its bits there. The check took the queue's directory key for an event number, so it excused some other event | All five pass with only the check corrected, at the same simulated times. It now excuses a raw fragment only if its source, stamp or size was hit, and no longer the other event |
| 500014382: `no progress` | The product. A repair wrote about 6,000 files of 12 kB with shared syncs, and published each with a job and three syncs of its own | With groups of 16 files, enabled only once 300 wait so that the history stays the same, the cluster settles in 2.4 s. Before, it had not after 8 s |

I had expected a loss in the release of lagging fragments, because four of the five seeds have a front end that lags. They only fill the raw queue.
The test of the groups is `share_directory_syncs_among_waiting_segments`. A file whose publication has failed is retried alone.

The groups shifted `FireOnlyTestTriggersWhileSourceDeliversNothingValid`, whose fourth pulse of 4 ms then fired for 5.2 ms. The pulses now grow by half instead of doubling, so a test fires fewer incomplete events.

## At b35095bc

| Seed | Cause | Today |
|---|---|---|
| 271012634: an event is omitted | The product. Events without records ended their chunk exactly at the next record's stamp. The trigger's disk lost the rest, and the hardware its power. The count by fragments accepts only later stamps, so it stopped there, and four events were only saved raw | The chunk ends 1 ns earlier. With only that change, the seed counts all 29 events. Test: `end_events_without_records_before_the_next_stamp` |
| 271014363: an unjustified loss | A readout was down from before the run, and was unmasked for triggers that the generator had recorded. The trigger node restarted, and the readout began after them, although nobody had been sent them. The check knew no excuse for a process that had ended before the run | [The new trigger process offers them](restarted-generator-skips-unsent-triggers.md). The check is unchanged; with that excuse alone, the seed passes |
| 271016964: a record differs | A byte of a closed block's file was corrupt, and event 10 got a substitute. The claim revoked no checksum, so a backup with the first stamp stayed valid | [Fixed since](../generator-restarts.md#a-damaged-closed-file-revoked-no-checksum): `RevokeCopyOfDamagedBlockWhoseTriggersAreReplaced` |
| 271018653: a record differs | After the loss of the disk, event 60 got a substitute although event 65 was decided, so its block kept its checksum | [Fixed since](../generator-restarts.md#a-substitute-replaced-the-stamp-of-a-trigger-that-had-fired): `SubstituteNoStampBelowDecidedEvent` |
| 271025808: no progress | A returning node probed its surplus copies two at a time, at 170 requests a second | [Fixed since](../surplus-probes.md): `probe_many_surplus_copies_concurrently` |

For the last three, the evidence is the trace and the directed test. Their fixes were not applied to b35095bc.
