# 7.4 A dead source is called "recovered"

- **Found by** a tester (model), detector part. Script: `detector/dead_source_hold_released`.
- **Showed as** `trigger_released` after a restart of the readout or a resync, and then 6,300 incomplete events in 16 s.
- **Causes.** Silence was a property of the readout's buffer, which a restart or a resync replaces. And after a
  restart, resync or unmask, no missing fragment counted toward silence for 10 s, or within the credit of that time.

## Fix

- The readout stays silent until a [sample](07-05-missed-trigger-in-overload.md) has the right number, stamp and checksum.
- A new process cannot know that, so the ledger's SourceFailure has a third cause. With it, the source keeps its test triggers,
  and is up only once its readout reports a valid fragment. A readout that was only unreachable is still up on contact.
- The 10 s still decide whether a loss is recorded as a gap. But only the events up to the first manager status after the
  gap are exempt from the count of silence, because the later ones fired within this readout's credit.

**Tests.** In `SourceSampleRace`: `KeepHoldOfSilentSourceUntilValidFragment` and `DeclareSourceDownThatFailsSoonAfterGap`.

**Cost.** After a repair by a restart or a resync, the hold lasts until the next test trigger, up to 1 s.

**Limit**, which `DeclareSourceDownAfterOneTimeoutIfItIsDeadFromARestartOn` shows as an expected failure. A source that is dead from the instant of a restart, and whose whole credit fires before that
first status, is down after two timeouts instead of one. Its credit holds the trigger meanwhile.
