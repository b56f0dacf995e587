# Four failing seeds at f31ed797

The simulator found them. None is fixed. The causes come from their traces and from the code; no experimental change has confirmed them.

## `unjustified down`: seeds 70045302 and 70047586

Both fail in the same way at 7e07c652. The first guess was the handling of failed paths in c8ed7484 and 2fb144b0, which both precede that commit.
The traces show another cause: the readout itself reports `is_source_silent`, and the manager then proposes that the source is down.
Both readouts report `held_bytes` 0, so no held fragment is lost at that point. The seeds end there, and show nothing of the recovery.
`RecoveryChecker::check_proposal` accepts an outage, a stalled front end or a counter fault since the last resync, and finds none.

- **Seed 70045302.** Source 1 is masked at 1.69 s, and needs 43 ms for a fragment from 2.27 s on, at 500 Hz. After a resync at about 2.6 s,
  its readout verifies no fragment, and reports silence at 4.12 s: `source_timeout` plus 0.5 s later. A guess: the slow source still delivers
  fragments from before the resync, which are discarded. Probably the check is too narrow, because it does not count a slow source.
- **Seed 70047586.** The optional source 0 misses triggers. The last trigger fires at 0.34 s, and a resync is requested at 0.37 s. The reset commits
  at 1.37 s, but the trigger cannot reach the manager, and the readout's `resync_count` stays 0. The readout reports silence at 1.83 s, 1.5 s after
  the last trigger. A guess: it still counts the missed fragments as outstanding, while the check forgets the fault when the reset commits.
  Product or check is undecided: the source could deliver again, but no trigger lets it prove that, so the down record may be needless.

## `crash: wait_status=9`: seeds 70021760 and 70028972

Both have a dead storage disk, like the [earlier seeds](failing-seeds.md) that exceed the simulator's CPU limit of 120 s.

- **Seed 70028972** passes by itself, in 96 s of CPU time. That load pushed it over the limit is a guess.
- **Seed 70021760** is killed by itself too, after 121 s of CPU time. Its trace ends at 22.76 s, while the two other storage nodes read and write
  event files, probably to restore copies. Its last commit is at 20.01 s. It has not run with a higher limit, so its final checks are unverified.
