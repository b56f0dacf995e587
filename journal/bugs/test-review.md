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
| `test_backlog_drains_behind_fresh_events_with_the_spare_capacity` | An [open bug](new-drain-through-full-link.md) is an expected failure. Its own seed meets the old limit at 0fab92f4 |
| `test_overload.py`, `manager_link` | 90% of the capacity over 240 s, but only 86% over the first 12 s. 96d4b4e missed 90% there with 4 of 12 seeds |
| Simulator, `observe_trigger` | It does not check the stamp that a masked or down readout receives for a replaced event |
| History, `uncertain_events` | It takes `unknown_type_count` from the ledger without a recount |
