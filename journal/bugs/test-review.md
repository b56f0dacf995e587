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
