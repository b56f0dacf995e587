# 7.5 Under overload, one missed trigger makes a whole buffer of events incomplete

- **Found by** two testers (models). Scripts: `detector/missed_trigger_in_overload`, `history/missed_trigger_in_overload`.
- **Showed as** about 1,700 incomplete events at 1 kHz, against the promised 300.
- **Cause.** Only committed outcomes started a resync, and they follow the backlog. The readout's sampler counted only for a
  masked or silent source. It also asked the buffer for the fragment of a chosen trigger, so it was blind to every fragment
  that the buffer had discarded. That is the cause of 7.6 to 7.10 as well.

## Fix

The sampler now sees each fragment as it is read, and compares it with the triggers that it knows.

| Where the stamps come from | Verdict |
|---|---|
| One in each manager status, as before | 8 wrong samples take 0.8 s. Not enough |
| The last 8 in each status | Fast enough, but a front end that keeps 6 fragments of each burst may never have one of them (7.9). Not built |
| The manager compares the readouts' fragments | It would have to keep the stamps of decided events. Not built |
| **One in each status, and all of them on demand** | The trigger node already announces stamps to any readout that asks |

A readout asks after one contradiction, and while its source is masked or down. It stops at the first fragment that agrees. The
scripts now lose 17 and 27 events.

A fragment whose number or stamp is a known trigger's, and whose other field differs, counts as one wrong fragment. One that only
breaks their order, or whose stamp is over `source_timeout` off, counts at most once in 0.9 s: a single wrong trigger record, or a
backlog, makes many of those at once. This slow count finds a front end whose counter and clock have both restarted.

**A fault of my first version.** The resync now comes before the outcomes. Complete events from before the miss then cleared the
suspect source, and so reset its back-off; `UnmaskNoSourceThatStaysDesynchronized` showed a third resync after 1 s instead of 4 s.
Outcomes no longer clear a source whose readout reports a wrong count.

I also made the unit tests' source checksum payloads that it had not written, which crashed an older test, and I committed that.
I had searched the output for failures instead of reading the exit status.

**Tests.** `SourceSampleRace.ResyncBeforeAnyOutcomeShowsMissedTrigger`, and `ReadoutTest.report_each_kind_of_lost_count`.

**Cost.** One queue entry and one search for each fragment, which I have not timed. A masked readout gets the
announcements, about 2 bytes for each event, and keeps the stamps of `source_timeout`: 8 MB at 100 kHz.
