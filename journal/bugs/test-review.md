# Second reading of all changed tests

A reader (model) who wrote none of the changes read each removed or changed line of the files that tests/ had at 96d4b4e, up to commit c79e2d9d.
Of newer files, it read the changes to existing tests in 6f7fe3cd, 6eed7b85, 29e263ed and after 0032225b. Changes that are not listed are mechanical or stricter.
See also [the earlier list](loosened-checks.md).

## Too weak, and now restored

The product passed all of these. Further seeds found [a second automatic mask](new-second-automatic-mask.md).

| Test | It had accepted | It now requires |
|---|---|---|
| Simulator, unattended recovery | A recovery only after the fragment faults had ended | One while they last, as before, and a complete one afterwards |
| `wrong dead time` | Any vetoes as paused ones; no lower bound after a corrupt byte (W8) | Paused time in that block (`planted_paused_vetoes`); all vetoes of the undamaged blocks |
| `wrong restart`, `reused number` | Any later loss of records after one fault (W8) | That the event precedes the fault |
| `wrong type`, `mixed fragments` | Any type, and any empty fragment, of a replaced event | The original type or the unknown one; a source that does not answer the original type |
| History, `wall_clock` | Any `start_paused_time`, which hid a late run clock | A pause or a stop before the run clock |
| History, `masks` | A scheduled mask as the reason to unmask a source that is down | That the mask has begun |
| `test_close_interrupted_run_after_launcher_is_killed` | It also killed the watchdog | Both cases |
| `order_logs_by_length_and_refuse_a_torn_file` | The order was no longer tested | `test_prefer_longest_restored_log` |
| `wait_for_good_blocks` | Any failure of the command | The message about the outcome log |
| `test_move_late_prescale_although_the_trigger_node_fails` | It lacked an import, and 534680d7 removed it | Its original assertions |
| `remount_hides_saved_events` | A refusal for lack of a manager, or a timeout | Status 1, `disk_unwritable` and no files under an active manager |
| Planted `stale_prescale_block`, `ignored_progress` | They no longer built | The same defects in the present code |

## Changed for a good reason

| Test | Verdict |
|---|---|
| `StarvationRace`, `BlockBuilderTest`, the send queue's tests, `CorruptQueueTest`, the rules for good blocks, the exit status after a failed `create` | The old expectation was the bug. As exact as before |
| `ResyncSourceThatWentDownByMissingTriggers` | One more wait, for the documented test triggers. Same steps |
| `RefuseVerdictsAssignedBeforeLateChange` | The old assertion under one manager again. Its status with a block of 1 h is injected, and the late change is an expected failure |
| `inherit_no_prescale_that_precedes_a_repeated_edit` | The old test allowed no commit after the revert, so no successor could know of it. Same assertion; a revert that no manager records is untested |
| `restore_no_exclusion_that_precedes_an_undrain` | Stricter: it adds a checkpoint and the boundary |
| `TransferGapTest` | The old fixture lacked the records that a real transfer commits. Same assertions |
| `test_resume_run_after_etcd_has_reached_its_quota` | A full etcd may prevent the confirmation of `start`. It accepts only an error that names the quota, but no longer always sees `etcd_full` |
| `test_decide_every_fired_trigger_after_restarts` | The same four faults, one more restart, and a higher bound |
| `test_fault_is_charged_to_its_cause`, `test_blocked_syncs_are_charged_to_storage` | They discount at most the stall that their own probe measures, and never the injected cause. Without a stall the limits are unchanged. The second no longer blocks syncs from 0 s |
| 6f7fe3cd | It undid two fixes, and marked their tests as expected failures. Those of the prescales pass again |
| 6eed7b85, 29e263ed | Stricter |

## Still weaker

| Test | Why |
|---|---|
| `test_backlog_drains_behind_fresh_events_with_the_spare_capacity` | An [open bug](new-drain-through-full-link.md) is an expected failure. Its own seed meets the old limit at 0fab92f4. Each change of a message draws another schedule, so only a fix can restore the limit |
| `test_overload.py`, `manager_link` | 90% of the capacity over 240 s, but only 86% over the first 12 s. 96d4b4e missed 90% there with 4 of 12 seeds. At d3e89f20, seeds 1 to 16 give 88.8% to 92.6%, with a mean of 90.9%, so the old limit would fail after one in eight changes of a message |
| History, `uncertain_events` | It takes `unknown_type_count` from the ledger without a recount. The simulator now recounts it |

## From c79e2d9d to d3e89f20

Another reader (model), who wrote none of these changes, read each change to an existing test, check, fault injector or planted bug.

| Change | Verdict |
|---|---|
| `false alarm` when every front end lags; `reused number` after a damaged chunk; `release before commit` for a readout that is down; all as narrowed by 2d063255 | Each accepts one more case, in which [the old check was wrong](failing-seeds.md). Each requires the injected fault at that event, and has a directed test |
| Probes after a power loss | Every held fragment is still probed. The omitted probes gave the product evidence, so this is stricter |
| `unrecorded_events` for `overflow_count`; `mount_directory`; `source_count` in `RetentionTest`; the credentials in `rollback_truncates_ledger_archives`; `interrupt_cold_start` (14b133c8) | Same assertions |
| `MountedCluster` | Members without a mount get a namespace too, and `check_wait_for_mount` leaves running members alone. Same assertions |
| `MaskSilentSourceAfterTheFragmentsThatItsReadoutHolds`; be110d72; e819c10f | Stricter, or restored |
| `test_restart_node_unit_after_failed_create` | Stricter: it runs the unit's own command, and checks its status and the cause |
| `overlaps_outage` in the second history checker | An exact comparison with the present, narrower rule for good blocks |
| Planted `stale_prescale_block`, `ignored_progress` (e46c30c0) | The same defects, tests and expected messages |
| 0e01f06c | Weaker: any error of the setup also passed as the expected failure. The marker has ended with the fix of `receipts/data_loss_outlasts_restored_files` |

Two checks of the simulator are new:

- `observe_trigger` requires that a masked or down readout receives a replaced event either as a substitute or with its one original stamp and type.
  The stamp of a substitute that such a readout receives is still unchecked.
- `check_unknown_type_count` compares each block's `UnknownTypeCount` with the types that the winning selections got. It fails if the manager omits the rejected events.

### Tests that were seen to fail with their fix reverted

`replace_retired_copy_only_in_two_failure_domains` (656caf0b), `detect_member_that_returns_no_version` (f3e55afb),
`report_no_loss_of_a_block_that_another_instance_has_taken_over_and_pruned` and `take_the_block_count_from_the_ledger_and_not_from_a_completion_file` (b107dc2d).
The new `test_count_no_stream_file_of_another_cluster` has a failing assertion for each of the two checks that 1e15ad62 added.

### Scripts whose setup failed

The product is at fault in neither. Each present script shows its bug with 96d4b4e and passes with d3e89f20, and its control passes with both.

| Script | Why the original fails | Change |
|---|---|---|
| `control/etcd_bit_flip_reuses_run_number` | It searches etcd's database for a checkpoint of version 4, and the version is now 5 | It accepts both, and flips the same bit |
| `storage/retirement_waits_for_pruned_batches` | Its destination is a disk image in tmpfs, to which the transfer [rightly refuses to prune](05-07-overlay-on-tmpfs.md) | The image is on a disk |

The first adaptation of the second deleted the image while it was mounted, which the transfer refuses since b107dc2d. So did
`disks/hung_storage_disk_blocks_follower`. Both now keep the image until they end.

## From d3e89f20 to f31ed797

The testers (models) of each fix read its changes of existing tests. These are not as strict as before:

| Test | Change | State |
|---|---|---|
| `interrupt_cold_start` | It copies `plan`, which hid a member that cannot store one | `test_adopt_no_plan_that_a_full_disk_cannot_store` covers that |
| `test_log_restoration.py` | It moves `cluster.toml` away, which hid nodes in another directory | `test_require_storage_node_that_the_cluster_file_places_elsewhere` covers that |
| `test_retirement_gaps.py` | Its check of `ledger_loss` became a unit test | Narrower |
| `check_restart` | `is_repeated` accepts any earlier equal loss, not only an uncommitted one | Wider than its reason |
| `unjustified down` | One failed path suffices if the next trigger is masked and the oldest undecided event is not | Weaker; the reader found it justified |
| `plans/full_disk_drops_plan_and_forks_ledger` | Its setup no longer needs a quorum beside the full disk | It still shows the bug with 7e07c652 |

`test_fail_over_to_manager_with_new_address` reloads the other hosts, which its expected-to-fail predecessor did not; its author reported that.
`FireNothingBeyondMaskOfSilentSourceWithBusyLevel` was deleted without a reason, and is restored.

## Later changes that had no second reader

A wrong test may only be replaced with one as strict. A model that wrote none of these changes compared each with its predecessor.
Five were weaker than their reasons required, and are stricter now. The product passes all five.

### Weaker, and tightened

| Change | What it let pass | Now |
|---|---|---|
| `C14 absent_alarm`, 6ca24a42 | `health_unknown` could replace an alarm for 3 s after a takeover. The manual says 1.5 s | 1.7 s, which includes the age of a status |
| `C16 false_alarm`, 6ca24a42 | Any alarm about the next filter or storage index, from the start of a round, and for ever in a profile without reloads | Only between the request and the end of the reload that adds the node. The mutation `raise_alarm_for_unconfigured_filter` is detected |
| Unmeasured time after a power loss | Any amount, also in time that the ledger had before the power loss | At most the run time after the last progress that was committed before the power loss. The run may not be longer than the time until its stop |
| The uplink's 32 seeds, 3b495c7b | The mean hid one seed that fell to 0.3 of the capacity | Each seed must also exceed 0.77. They range from 0.802 to 0.924, with a mean of 0.868 |
| Four cycles of the typed rate, 3b495c7b | Pooling halved the spread, kept the limits, and divided an error at the run's start or stop by four | 5.1 to 6.3 ms instead of 4.5 to 6.5 ms. The six seeds give 5.56 to 6.09 ms |

The pooling itself was justified: the release misses both earlier limits with [some seeds](new-two-simulator-limits-inside-the-spread.md).

The bound on unmeasured time is not exact. The checker knows the last commit before the power loss, and not the last reading.
It passes 2,000 seeds and the 570 race tests of power losses, evidence and raw tails. No planted bug shows that it can fail.
Four rounds of the promise checker, two of them with reloads, had no violation of C14, C16 or M2.

### Accepted

| Change | Reason |
|---|---|
| `M2 block`, 6ca24a42 | A wrong block still fails. `null` passes only for an event without a time, and only if the answer's `archived_sequence` precedes the end of its block. docs/api.md does not mention that `null` |
| `frozen_count` | One test sets it, and the run must be marked. That test now also requires exactly `frozen_count` outcomes, and a raw fragment of each source for each later trigger. It remains an exception: all sources agree on those triggers, and yet they get no outcome |
| The file swap in `chaos.py`, 41d95661 | The product now refuses a copied directory, so a swap of directories would no longer reach the recovery from a rollback. `test_disks.py` and `test_etcd_disks.py` cover the refusal |
| The granted credit, 97f42679 | The upper bound is the same, and each later event's outcome and missing source are new checks. The events before the log's next flush are unchecked, because the log cannot tell which of them preceded the kill |
| The record that claims years, 113376db | It checks both the fallback to a copy and the error, under the same CPU limit. `audit_test.cpp` keeps the earlier message |
| `--from-event`, ba3f4ebc | It masks 300 events of the backlog as before, with the same assertions |
| Status 503, 54007caf | Only a setup step repeats, on the one status that the API says to repeat, and within a timeout |
| The first sample, d77d8b11; the wording, b35095bc | The conditions are the same |
| The tests of the overhead, d85e79d1 | They were deleted with their feature |
| 8f4298d9, 06b50fdd, 41d95661 in `tests/cluster` | They only add checks |

### A false violation, since corrected

Seed 5018 of `signals+membership` gave `F10 hold_with_trigger_fault`. A readout was paused for 3 s, but a second fault killed it after 24 ms, and it restarted.
`check_holds` took the pause as lasting 3 s, so it reported the triggers that fired after the restart. A kill now ends a pause.
The seed did not repeat that order, so the two faults were put into another round's record: the violation is gone, and remains with the pause alone.

## From b35095bc to c360e94c

A model that wrote none of these changes compared each with its predecessor, by reading. None had to be tightened.

| Change | Verdict |
|---|---|
| `false alarm`, 7ffb4414 | It accepts the alarm after the fragment has arrived only for an event that had no witness at an earlier status with that alarm. It does not bound how long the alarm stays |
| `ReplaceDamagedTriggersThatLedgerHasNotCounted` | The same steps, in the same order |
| `test_report_events_whose_commit_is_lost` | Its predecessor could never pass. The same faults, and it now requires the outcome of each lost event, the action, the warning and the blocks |
| `CommandInOutage`, and three further tests of pauses in an outage, b57c1e12 | Two-sided, with the same tolerance. The shift comes from the hardware's log and not from the product, and the live time is checked as before. Only the unmeasured time has no upper limit of its own |
| `keep_only_the_proven_part_of_a_pause_inside_one_reading` | Exact in both cases, where one had a tolerance |
| `lost stamp`, b007c0f0 | One more case, which needs the lost record, a later decided event, and no required readout that knows the trigger |
| `unjustified loss`, 9f8a04e4 | It omits `may_replace_trigger`, but `lacks_stamp` is set only where `lost stamp` has passed. So it is no wider than that check |

## From c360e94c to the slot pools

A model that wrote none of these changes compared each changed fault test and check with its predecessor.

### The directed races had kept a commit interval of 10 ms

So no directed race ran with the default of 3 ms. They now use the default. Of [the nine that had failed](../commit-interval.md), five were not named, and their tree was never committed.
So the races were run with 3 ms at f9adf791, on later trees, and with four sets of seeds. Four failed in all:

| Test | Cause | Change |
|---|---|---|
| `CountEveryEventByReadingTimeAfterHangAtFirstReading`, 3 of 201 seeds | **A bug.** The trigger joined, stalled for 2 s, and started its clock from a first reading that preceded the stall. The manager took that clock as an upper bound, so a query could answer `not_triggered` for a fired event until the next reading | For 500 ms, a first clock that lags the other nodes' gives no bound. 0 of 1,001 seeds fail. Raising the clock itself was rejected: the other nodes' clock can also lead one that has stopped |
| `ReportDownReadoutAsCauseWhileLostTriggersWait` | **A bug.** The age of an event without a time began again when its predecessor was decided: 0.4 s instead of 4 s | The age is kept; `run_clock_test.cpp` |
| `KeepOldPrescalesForOvertakenEvents` | Its fresh event lay beyond the generator's lookahead, and the backlog drained within those 100 ms. Fresh events did go first | It waits for the next event that fires |
| `ReuseNoNumberThatOnlyFiltersKnowAfterPowerLoss` | Run 2 never fired, probably because the test's delay also catches a status of run 1 | None; it passes with its present seeds |

The shorter interval has a cost: a test that polls every 10 ms can miss the time before a commit. `RepeatUncommittedReportsToNewManager` no longer detected `lost_report`, and now polls every 10 us.
The other 53 planted bugs of directed races are detected. Races without a planted bug were not checked for this.

### Other changes

| Change | Verdict |
|---|---|
| A delay of 2 s in `ReuseNoNumberThatOnlyFiltersKnowAfterPowerLoss` | **Weaker:** it hid reused numbers. 59359f46 fixed them, and the test is restored |
| `unjustified down` | Accepted. Only a source with an injected desynchronization is excused, and only until its readout's first credit after the resync |
| `mixed fragments`, `wrong type` | Accepted. Stored events are checked as before, and the original type comes from an assignment instead of being 0 |
| `create_holes`, `SubstituteNoStampBelowDecidedEvent`, `commit_stalled_record`, `DeclareSilentSourceDownAfterSourceTimeout`, `damage_trigger_record` | Accepted. Only the setup differs, and it produces the same case |
| `ReportBusyCauseWithinMarginOfBusyLevel` | Accepted, but narrower: it no longer samples while credit still arrives |
| `check_backlog_of_down_source` | Accepted. Only stalled fragments are excused, and those that were delivered must still be complete |
| `ChargeFailedSourceWithinMarginOfBusyLevel` | Unchanged. Its one failure did not recur in 101 seeds |
| `test_count_a_pause_during_an_outage_of_the_link_to_the_hardware` | Accepted. The shift comes from the hardware's log, and must appear as unmeasured time |
| `add_possible_prune`, the decoding of KeptEvents, the tests of protection keys and of the farm model | Mechanical or stricter |
| The aggregators' tests | Deleted with the role. Their fault schedules now hit two filters |

## The promise check with slot pools

| New promise | Checked by |
|---|---|
| An event that another filter selects has one outcome, that filter's verdict and its own bytes, also when the pool's filters fail or are drained | The feature `pools`: 8 filters and a selection of 40 or 80 ms. `mean_guest_events` shows that slots were shared |
| Events of a sparse batch are stored twice, repaired, transferred and pruned | The profiles with `transfer` |
| Commits every 3 ms keep all answers consistent across failovers | All profiles |
| A restarted generator keeps its clock; an ambiguous pause is unmeasured; dead time names only a failed node | The checks of time |
| Several sources in one readout, payload threads, several write queues, the overhead and stages, a pool's recovery within 0.5 s | **Not by this checker.** Its rates are too low for the threads, and it has no such profile or check |

82 rounds had 1,368,846 events and 4,630 faults, on a loaded host: 62 at c281b156 with the fix of the age above, and 20 at 9e83ab84. 27 rounds had pools, and 26 of them showed shared slots.
No promise about outcomes or stored bytes was violated. In six rounds the checker lagged the manual:

| Seed | Violation | Cause | State |
|---|---|---|---|
| 8003, 8027 | `T2 pause_as_dead` | The part of a missed pause that may have been live is now unmeasured | The check subtracts that time, only with hardware and a fault |
| 8011 | `T2 paused_time` | The link to the hardware was cut when the run's duration ended | The check treats the duration like a stop |
| 8204 | `T18 unmeasured_cause` | The hardware missed a stop. The check knows only a missed pause | Not corrected |
| 8206 | `T2 run_length` | A crash of all nodes interrupted the run before its stop committed | Not corrected |
| 8025 | `N1 false_count_flag` | The trigger and all readouts were killed twice, with hardware that gives no record twice. So probably nothing could confirm the count | Not corrected |

The two corrected checks, `check_holds` and the two changed races have had no second reader.
An earlier round, seed 7021 of `mass_crash+pools+prescales`, gave `T4 blame`: 0.69 s named the trigger node, which was not killed. The host's load was about 200, and a trigger
that stalls for 300 ms rightly names itself. Its log cannot confirm that stall.

## Second reading of the last changes

A reader (model) who wrote none of these changes compared each with the text that it replaced. It ran no test and no planted bug. The three weaker checks were then tightened, without a further reader: the two races wait until the changed event fires,
`paused_time` needs a control fault at the end of the duration, and `pause_as_dead` excuses at most the time from the fault to the last trigger.

| Change | Verdict |
|---|---|
| 96e27adb, `RepeatUncommittedReportsToNewManager` | Stricter. It asserts that the verdict is uncommitted when the manager is killed |
| 83d9afec, `test_one_small_buffer_is_charged_to_its_readout` | As strict. One case keeps the old rate and commit interval, and a second uses the default interval |
| 9e83ab84, `T2 pause_as_dead` | **Weaker than the manual requires.** With hardware and a control fault, it subtracts all unmeasured time that can overlap the pause. The manual excuses only as much as may have been live, so a pause that is recorded entirely as unmeasured now passes. Limit the subtraction to the outage's live time in the hardware's log. `T10 block_live_time` is unchanged |
| 9e83ab84, `T2 paused_time` | **Weaker.** All time after the run's duration may now be paused time, also in a run without a fault, where the limit was 30 ms. Seed 8011 needs this only with a control fault at the end of the duration |
| ffbcdda9, `check_holds` | Accepted. Only a later kill of the same node shortens the pause's interval. The feature `pools` only adds coverage |
| 8a8b9728, `BacklogRace` | It still detects an oldest-first order, but is **weaker for the mask with the generator.** The mask starts at `get_seen_end()`, up to 100 ms after the new `fresh_event`. So no masked event need overtake the backlog, or be decided before the failover. Nothing ensures that `fresh_event` has the new prescales either. Start both changes before the filters resume, and assert that `fresh_event` is at or after their first event |
| 8a8b9728, the default commit interval | Accepted. The directed races now test the default, and random seeds still draw 10 ms. It hid `lost_report` until 96e27adb, so the other planted bugs need a run too |
| c281b156, `test_count_a_pause_during_an_outage_of_the_link_to_the_hardware` | As strict. The interval has the same width, its shift comes from the hardware's log, and an assertion on unmeasured time is new |
| 3d56c5f6, `ReuseNoNumberThatOnlyFiltersKnowAfterPowerLoss` | Restored. Its file is identical to that before c78f09c4 |
| 59359f46, `FilterEvidenceRace` | Two new tests, which replace nothing |

## From 3c117b64 to fe49072f, and 68df7fcd

A reader (model) who wrote none of these changes read each removed or changed line of an existing test, and each later change of the tests that are new since 3c117b64.
It ran nothing, so the proposed corrections are untested. Changes that are not listed are mechanical, or only add a check.

### Weaker

| Change | What it lets pass | Does the manual justify it? | Correction |
|---|---|---|---|
| fe49072f, `test_whole_farm_is_timely_although_its_machines_stall` | The limit of 250 ms moved from p99.9 to p99, so ten times as many events may be late | No. The commit says that 1 s has too few stalls, which calls for a longer run | Assert `p999` again, over a longer run if needed. If it fails then, list that as a known issue |
| `is_justified` in `event_checker.cpp`, for a replaced event | Any `lost` fragment of a restarted readout, even if its present process has received the new trigger. It also skips the check for a gap record | [Only](../../docs/reference/failures.md#a-restarted-trigger) for a fragment that the previous process held | Use `get_restarted_sources(run, event) & history.recovered_sources` |
| `lost_stamp` in `check_losses.py` | A kill at any time of the run, also after the outcome | The same rule, which needs a restart before the outcome | Replace `self.kills` with `any(start <= commit_time / 1e9 + SLACK_S for start, _ in self.kills)` |
| `check_trigger_restarts` | With hardware, one planned restart of the trigger excuses lost records in every run of the history | [Only](../../docs/guides/deployment.md#upgrade) in the run of that restart | Require `run.start["sequence"] < restart["sequence"] < (run.stop_sequence or math.inf)` |
| 50c2d006, `HistogramRace` | `storage.timeout` rose from 600 ms to 10 s for all races. So `CoverEveryEventAfterTheLossOfAStorageNode` ends before that timeout | No. Only the new race needs it | Set it only in `CoverEveryEventWhileEachStorageNodeStallsInTurn` |
| 730d9379, `manager_event_time` | It fell from 1 to 0.5 µs, which lightens every test of the farm simulator under unchanged limits. Only `manager_cpu` sets its own | Yes, it is the [measured cost](../verdict-cost.md) | None is needed. `--set-model manager_event_time=1us` gives the old workload |
| e3142d19 and 8182a519, `test_upgrade.py` | `restart`, `finalize` and `start` may make no progress for 180 s instead of 10 s, so the default timeout is untested | No limit is promised. The assertions on outcomes are unchanged | Keep the default for `start`, since the same commit removes the writes that delayed it. Not done: the default would assert a speed beside the copies of two programs, and nearly every other cluster test starts its run with it |
| `read_secret_beside_the_file` | It calls `check_secret` itself. No test shows that a node does, and `load_config` now accepts an absent secret | Yes, an operator's credentials lack the secret | Added: `test_refuse_each_node_without_the_secret_file` |

### Accepted

| Change | Verdict |
|---|---|
| `kLostBuffer`, `disk = "empty"` and `kill_readout_with_buffer` in directed tests, and `Farm::stop_node` | As strict. A kill now [keeps the buffer](../../docs/reference/failures.md#a-restarted-readout), and these restore the old fault. No directed race of masks and holds has a surviving buffer |
| Random kills of readouts | Another workload. The buffer is lost or damaged in 40% of the simulator's kills and in a third of the histories' restarts, and was lost in all. The other cases must now lose less. Two new faults change the schedule of every seed |
| Cluster tests that still kill only the readout's process | Same assertions, with a buffer that survives |
| `destroyed_buffer`, `unread_fragment`, `has_died`, `recovered_sources`, `get_witnesses` | Stricter: a kill no longer excuses a buffered fragment. The second checker, `tests/promises/checker.py`, still excuses it |
| `check_verdict`, `check_stored_event`, `check_receipts`, `read_stream_file`, `compare_batch` | As strict without reduced streams. With them, the expected flags and sources come from the menu, and are exact |
| `load_history` | A readout's empty disk adds no `replace_disk`, so it excuses nothing more |
| `DeletionRace`, `ReducedStreamRace` | The same assertions and outages. One assertion is new |
| `second fill` | It accepts more than two receivers of one report, as the product now sends. Two times, or one receiver twice, still fail |
| `report_no_failed_job_of_a_run_that_another_process_retires` | Same assertions. The fixture replaces the ledger file atomically |
| `test_refuse_node_of_other_build`, the refused `root://` URL, `HostScheduling` | The behaviour changed on purpose. A unit test covers builds without a common version |
| `end_pooling_for_long_round_trip_only_in_small_farm` | The same assertions with a selection of 200 ms instead of 80 ms. A new test requires the new result for the old inputs |
| 68df7fcd, `T2 paused_time` | Stricter. Without a control fault within 1 s of the duration's end, the old limit applies again |
| 68df7fcd, `T2 pause_as_dead` | Stricter. The time from the fault to the last trigger is an upper bound of the live time in the outage, and not its exact value |
| 68df7fcd, `BacklogRace` | Stricter. The fresh event is at or after the first event of the change, and no assertion is lost |

### Later commits

| Change | Verdict |
|---|---|
| 4faf1771, `readout.outage_time = "0s"` in `harness.py` and in `test_full_buffers_return_to_fresh_events_without_further_dead_time` | As strict, since it keeps the old buffers. But of the tests that use the harness, only `test_outages.py` lets a buffer grow, which is now the default |
| 4faf1771, `storage_io_error`, `paused_storage` and `NameNoStorageNodeIfManagersReachNone` | The workload now keeps every event, under the same limits. [The manual](../../docs/reference/failures.md#long-outages) justifies it: without storage, only kept events fill the buffers |
| 4faf1771, `test_backlog_drains_behind_fresh_events_with_the_spare_capacity` | Stricter. The expected failure is gone |
| 4faf1771, `BacklogPolicyTest` and `use_the_extension_last_and_find_its_fragments` | The rules changed on purpose, and [the manual](../../docs/internals/scheduling.md#after-a-stall) has the new order. A backlog no longer goes first after 8 s, so it stays longer in the readouts' memory |
| 4faf1771, `draw_settings` | It draws no further number. `seed % 7` chooses both `readout.outage_time` and `has_histograms`, so no seed has histograms and a growing buffer |

### What became of the corrections

The limit of the stalling machines is p99.9 again, and passes with 229 ms. `lost_stamp`, `check_trigger_restarts` and `HistogramRace` were corrected as proposed.
The proposal for `is_justified` failed 12 of 2,000 seeds. The seven that were printed had `desynchronized`, and the one that was traced had a damaged buffer, which the checker
counts as wholly lost. So only `lost` is narrowed, which is what the finding named. The timeout of `start` and the test of a missing secret are still open.

The same reader then read these corrections (7e2f2ff1) and the other test changes up to de58daff. Each is stricter than the text that it replaced.
`desynchronized` is still excused for any restarted readout's replaced event, which the manual allows if the readout kept a fragment.

The planted bug `lost_holes` now ends in `no progress` instead of `second outcome`: the manager assigns the decided events again, and the filters return them for ever, because the readouts have released them.
The directed test fails in all five timings either way, so both symptoms count. Probably the second outcome came from a repeated report, which filters drop sooner since 4faf1771.
A second reader accepted that, and noted that no planted bug then required `second outcome`. `partly_decided_batch` now does.

## From b23c9333 to fb29ad0c

A reader (model) who wrote none of these changes read each removed or changed line of an existing test, harness or checker, and the changes to src/ and web/. It ran no test.

### Weaker

| Change | What it lets pass | Does the manual justify it? | Correction |
|---|---|---|---|
| 7f386650, `check_run_clock` | Any early end of a generator's run, if the trigger, a manager and all readouts are killed after its last second begins. The kills need not overlap. Without a `stop`, those of later runs count too | Only for an [interrupted run](../../docs/reference/failures.md#interrupted-runs) | End the interval at the first status of a later run, as `may_have_unmeasured_time` does |
| 7f386650, `T5 vetoes` | 250 ms of further vetoes in each block with a pause, also without a fault | In part. It takes back the vetoes of a pause that is [over 250 ms late](../../docs/reference/monitoring.md#live-dead-and-paused-time), and does not say where the others count | Require a fault of the trigger, a manager or etcd in that block |
| 7f386650, `has_missed_stop` | Unmeasured time after any outage of the trigger or the hardware near a stop | Only if the hardware was [live for over 250 ms](../../docs/reference/luminosity.md#unmeasured-time) of it. The older case of a pause has the same gap | Take that live time from the hardware's log |
| ac44b0f5, `source_fault` | The reason `lost` for an injected corrupt fragment that a readout held at its restart | It says that the new process verifies each fragment, and names no reason | State the reason there. The fragment must still have its injected fault |
| 2a40dc32, `HOST_ALARMS`, `IGNORED_ALARMS` | A false `disk_filling` or `trigger_disk_filling` in any test that expects no alarm | The host's disk really can raise them | None. The two tests that expect these alarms clear the filter, and no test asserts their absence by name |
| 98f5476a, `PortRange` | Almost every test now sets `cluster.base_port`, so few use the launcher's own choice of ports | No promise changes | `test_choose_other_ports_for_a_second_cluster` covers the choice. No new test shows that a second start keeps the chosen ports |

### Accepted

| Change | Verdict |
|---|---|
| 474117e4, `observe_buffer_loss`, `check_raw_tail` | As strict. Both now use the number that a lagging source gives the fragment |
| 474117e4, `may_omit_event`, `stale_fragments` | Each accepts one more case, in which [the old check was wrong](failing-seeds-pools-and-buffers.md). Each requires that very fragment, and the second still requires the fault of the loss. Only the first has a directed test |
| 474117e4, `is_false_header` | As strict, except that it skips a true header with the number `source << 32 \| run` if its fragment is corrupt or split |
| 474117e4, `request_restart`, `cancel_remaining_restart` | As strict. The injector always cancelled its restarts, and the cancellation can no longer come first |
| 474117e4, `has_histograms` | The same share of the seeds, now also with outage memory |
| f041a100, `unjustified resync` | Stricter. Replaced triggers excuse no resync |
| 9c0cd095, `--cpu-limit` | As strict. The default is still 120 s, and CI does not set it |
| 7f386650 and e2bd85b1, `destroyed_buffer`, `absent_process`, `fired_before_join`, `R2 manifest` | Stricter. A kill excuses a buffered fragment only if it destroyed the buffer, an orderly exit excuses none, and a late fragment must be saved raw |
| 7f386650, `is_kept`, `get_stored_parts`, `has_valid_products` | As strict without reduced streams, and exact with them |
| 7f386650, `T4 blame` | It accepts a node without a fault only if that node's measured wait for a processor exceeds the dead time |
| 7f386650, `has_lost_record`, the end of `link_down`; ac44b0f5, `find_hold_time` | Each accepts one more case, which needs the ledger's record of the loss or the injected outage of the hardware's link |
| 7f386650, `send_command` | It no longer repeats a command after 401 or 403, and `N10 refused_token` reports either in every profile |
| 9043e5ac, `test_join_domains_by_rolling_restart` | Its two successors keep the order of restarts, `single_copy`, the separated copies and the audit, and add two assertions. The run now stops after a second domain is up, because kept events rightly wait until then |
| a6df9920, `test_audit_copy_and_prune_running_cluster` | Only `ledger_entries` may differ, between two positions of the log. Without a notice they are equal, and the check is exact |
| 2d5f8a58, the restart of a hung node | Stricter. The expected failure for a filter is now a refusal for four roles. A standby manager has its own expected failure |
| ca6344c4, 38dd23d3 | The same faults and assertions. `test_name_filter_that_holds_a_slow_event` still requires the alarm in the first status that may have it |
| 51bbd205, `XrootdServer`; `PullModel`; `simulate_cold_start`; `lose_power_after_missed_trigger` | Unchanged for the existing tests, except that the server's starts are limited |

No new test depends on the number of cores. `WriteProtectionTest` takes all protection keys, so it uses `mprotect` on any processor.
A new worker protects at least its first 51 calls. `StrayWriteTest` makes 40, and `test_treat_stray_write_to_shared_memory_as_crash` would need a worker with about 50 slow calls of `mprotect` to fail.

### The product

The reading found nothing that loses data or hangs. One fix was incomplete: `Ledger` took an archive of a newer build for an absent one.
If another archive ended before `talvik upgrade finalize`, as that of a retired node may, the older build read that one without a warning. fb29ad0c fixes that, with a test.

### What became of these corrections

`check_run_clock` and `T5 vetoes` were corrected as proposed, and the manual now names the reason `lost`. `has_missed_stop` is still wider than the manual.

## From fb29ad0c to b4bc0bb5

Readers (models) who wrote none of these changes read them, and ran nothing.

| Change | Verdict |
|---|---|
| 47bca7f6, `check_run_clock` and `T5 vetoes` | Stricter |
| bd8e688c, the console's `data_loss` | The same assertions. The loss is now detected at a start, and not by a scrub |
| b4bc0bb5, `test_blocked_syncs_are_charged_to_storage` | Weaker with 1% kept: that case passes without dead time, which the manual allows, so it would miss unrecorded dead time. Exactly 80% now passes too. The new case with 10% kept requires the dead time, and largely makes up for that |

## From babd64e6 to c127f4ee

A reader (model) who wrote none of these changes read each removed or changed line of an existing test, harness or checker outside `tests/open_bugs`,
and the changes to the tests that this range added. It built and ran nothing. None of the corrections has been made.

### Weaker

| Change | What it lets pass | Is it justified? | Correction |
|---|---|---|---|
| d926c595, `test_control_limits.py` | `manager_link-half-dropping-goodput` became an expected failure. The guard of the cells at a tenth fell from 0.6 to 0.5 of the capacity, while that at a half rose to 0.8 | No. The tests were not wrong: the product misses their limits. The known issues list that | Fix the overload, and restore both limits |
| 7129e29f, `slow_dropping_link_0.5-oldest_event` | Any age of the oldest event, since the expected failure has no guard of that age | No, for the same reason. It is listed too | Likewise |
| 7129e29f, `busy loop` | In the farm simulator, a node that returns a past deadline for ever, if it sends a message in each call | In part: a saturated readout does work off a queue, but any charged CPU time resets the count. The fault simulator charges none, so its check is unchanged | Exempt only a call that shortens a queue, or bound the duration of the series |
| 758ddc34, `test_survivor_stops_for_a_cold_start_and_wins` | A cold start that waits for `format --renew` after one old and one empty disk. It used to recover unattended. The assertions are the same | The promise was narrowed on purpose, because 4902a42d cannot tell that case from one that loses commits. [The internals](../../docs/internals/outcome-log.md) say so, and the table of failures does not | State it in failures.md. Assert the wait before the renewal; only a unit test covers it for these disks |
| c91b9835, `find_verdicts` | The paths of any earlier call that kept the event, on any filter, whether or not it was reported or the first | In part. [The manual](../../docs/reference/selection.md#an-event-that-is-selected-twice) makes the old check wrong, but promises the first reported verdict. The checker sees no reports, and also accepts the last call's verdict, as before | Require the first keeping call if its filter and the manager had no fault. Only the simulator checks that a filter reported the verdict |

### Accepted

| Change | Verdict |
|---|---|
| c91b9835, the flag, products, fills and prescale counts | Exact for the chosen pair of calls. A flagged event with paths needs a later call that omits a kept path, and such a call needs the flag |
| 4ea8e87e, `get_streams` and `list_expected_streams` | Exact: `errors` and the streams of the paths. The history checker's `verdicts` is unchanged, and still refuses any flagged event with paths |
| a0fc90dd, `wrong verdict` | As strict. It requires the flag exactly if a kept path is omitted and the products differ, and then a whole record. An assigned verdict must also have the reported checksum |
| 14577cf3, `damage_buffer` | As strict. It no longer excuses an unrelated event, and excuses a raw fragment only if the flip changed its source, stamp or size. Those stamps share `raw_fragments` with the saved ones, so the count in `SaveIntactTailOfLaggingSourceFromDamagedBuffer` may include some |
| 1c6bf7c4, the rollback in `chaos.py` | The same fault and checks. The label keeps its creation time, as on a real disk |
| c48319b8, `CommitFirstRejectionAfterRestartOfTriggerInLogOutage` | As strict. All collected rejections are of run 1, and the old test compared them with the event numbers of later runs |
| d3b41411, `needs_idle_host` | The same body, now in the suite `idle_host`. That a worker's wait for a core counts towards `selection.timeout` remains, and this test no longer shows it |
| `SaveTailOfNarrowCounters` | Stricter. Its old workload had a tail only through a bug, and now must decide every event, with one incomplete. The new workload requires the exact boundary and every fragment that the source produced behind it |
| `SaveFragmentsOfLaggingPartialSourceThatMissesAnnouncements`, `RawChecker` | Stricter. The expected failure and one exemption are gone. The test omits only types that the source does not answer, and requires a raw fragment |
| `test_compare_each_path_with_the_original_run` | The same tolerances. It now repeats the product's formula for the weights; `test_weight_a_short_block_by_its_events` checks their effect independently |
| `click_button` | The same assertions. A script clicks, after it has checked that the button is enabled and uncovered |
| `wait_for_deletion`, the decoders of `KeptEvent`, the unit fixtures | Mechanical |
| `queue_messages_in_order_if_requests_delay_the_reports` | As exact, for the shorter turn |
| `test_overload_of_shared_cores_causes_no_second_attempt`, `SendTriggersThatPausedManagerCommitsForKilledGenerator` | Stricter. They are no longer expected failures |
| The farm simulator's model | No limit changed. The log's messages now load the manager's link, which is harsher. I/O threads read during the node's batch, which is milder, and was not compared with a real node here |

The simulator and the promise checker both expect a kept event to lose its first paths if its second call throws. The manual does not mention that exception; see [the leads](../leads.md#noted-at-babd64e6-and-after).
