# The reproduction scripts, and the tests that replaced them

**Problem.** Each tester (model) had left one script for each bug, with a copy of a harness: 401 scripts and 77 `Cluster` classes in 69 directories,
named after the tester's part. CI ran the 13 of open bugs, as expected failures. Nothing showed whether the other 388 still ran.

| Option | Cost | Verdict |
|---|---|---|
| Run all scripts in CI as they are | Most sleep for 20 to 60 s, so an estimated 4 hours of cluster time. They assume an idle host | Too slow, and any one could block CI |
| Put one adapter under them | The same times and sleeps | Rejected |
| Drop each script whose fix names a test | None | Rejected: many such tests check only one cause, with a fake peer |
| Compare each verdict with the test's assertions, and port the rest | 91 scripts became 86 cases, which take 14 minutes of cluster time | Chosen |

**Method.** A program joined each script with its entry in [bugs/](bugs/) and the tests that the entry names. I read each script's claim and verdict beside
the assertions of those tests (the first 1,300 characters of each; not the fixtures that they call). A script was dropped if a test sets up the same fault and
asserts the same result: on real processes, in the simulator, or on the real class that produces the result. It was ported if the tests assert only a cause
(one message's size, one flag of a fake manager), a part of the claim, or nothing. The scripts' `--control` modes are not ported.

The ports wait for conditions instead of sleeping, and compare times with the client's own clock or the hardware's log. Sleeps remain only as the length of a fault.
8 scripts assert a throughput, a latency or a growth, or need hundreds of processes. They are on the same harness, but CI runs only the unit tests of their causes.

**Do the ports find their bugs?** A port that waits for conditions can miss its race, so I ran them against two old builds, 96d4b4e and cb008dd9.
44 cases failed at the step that checks their bug. The others passed, or failed in their setup. Most of their bugs came and went between those commits,
but I did not build a commit for each, so they have not been seen to fail. `test_mark_the_old_answers_of_a_resumed_manager` passed on 96d4b4e, which has its bug;
it has since got twice the trials and the script's delay. All cases pass on two cores.

**What went wrong.**
- My first port of `replaced_manager_denies_run_in_lists` paused the storage node instead of cutting it off. I replaced it by the script's partition, with which it fails on cb008dd9.
- To make an etcd member lag, I dropped its packets and killed its peers. Its log still had the last commit, probably because their closed sockets went on retransmitting. The test now kills that member.
- Four managers that each lived for under 0.1 s raised no `frequent_failover`. The script's managers lived for seconds, and so do the test's. That is a [lead](leads.md).

**A second reading.** A model that wrote neither the product nor this table checked by program that each named test exists; all do. It then compared the verdicts
of the 43 scripts with unit tests, and of 51 further rows, most about lost data, with the tests' bodies. It read no fixtures, and did not compare the other rows.
Seven scripts had weaker tests and are now ported, in addition to the 91. Three tests asserted one node's answer instead of the cluster's, one simulated the other
transfers, and three ran no deletion. The ports pass, and were not run on a build with their bugs. 5 further rows about trigger and storage disks named the etcd test of the same name.

**Deleted guesses.** 45 scripts tested a guess that a rule has since replaced: the vote on fragments, the recorded mounts, or the detection of edits.
Their rows name the rule's tests for that fault, which mostly expect another result than the script did.

`git show 35c09291:tests/reproductions/SCRIPT.py` gives a script, and `SCRIPT.md` its promise, figures and cause. The entries of [bugs/](bugs/) still use these names.
The testers' leads are in [leads.md](leads.md), and their reviews of changed tests in [bugs/test-reviews-by-testers.md](bugs/test-reviews-by-testers.md).

## Ported

| Script | The bug | Test, under `tests/` |
|---|---|---|
| `analysis/retired_filters_outvote_edit` | A retired `talvik node filter` goes on deciding events, and outvotes an edited selection | regressions/selection/test_filter_membership.py: `test_give_no_event_to_a_retired_filter_that_still_runs` |
| `analysis/returning_destination_blocks_retirement` | Blocks that a destination missed in the middle of a run stop all retirements, despite `--new-destination` | regressions/transfer/test_retirement_with_gaps.py: `test_retire_after_a_destination_has_missed_blocks` |
| `archives/concurrent_retirement_reports_ledger_loss` | A transfer reports a lost ledger file when another instance has retired its run | regressions/transfer/test_concurrent_transfers.py: `test_report_no_error_while_other_instances_retire_the_runs` |
| `archives/foreign_disk_under_running_trigger` | A running trigger node serves and deletes the disk of another cluster | regressions/storage/test_unmounted_disks.py: `test_neither_serve_nor_delete_the_trigger_disk_of_another_cluster` |
| `archives/mask_before_first_event_splits_good_blocks` | A mask before a run's first event gives the cluster and a destination different good blocks | regressions/readers/test_run_reports.py: `test_list_the_same_good_blocks_after_a_mask_before_the_first_event` |
| `archives/unknown_group_gives_empty_good_blocks` | `good-blocks` on a destination prints an empty list for an unknown source group | regressions/readers/test_run_reports.py: `test_refuse_an_unknown_group_at_a_destination` |
| `backlogs/undrain_is_undone_after_failover` | An undrain of an unreachable, failing filter is undone if the manager changes before it reconnects | regressions/selection/test_filter_membership.py: `test_keep_an_undrain_when_the_filter_reconnects` |
| `backlogs/undrain_is_undone_at_reconnect` | A committed undrain of a failing filter is undone when that filter reconnects | regressions/selection/test_filter_membership.py: `test_keep_an_undrain_when_the_filter_reconnects` |
| `backups/removed_key_blocks_offline_queries` | `runs`, `log`, `good-blocks` and `event` refuse a stored data directory because of its recorded `cluster.toml` | regressions/control/test_queries_in_outages.py: `test_query_a_released_directory_with_a_removed_key` |
| `clients/subscribe_stays_on_cut_off_node` | `subscribe` yields nothing more once the filters cannot reach storage node 0 | regressions/readers/test_run_reports.py: `test_continue_a_subscription_when_the_filters_lose_a_storage_node` |
| `coldstarts/removed_readout_flags_all_blocks` | After a masked readout is removed from the cluster file, no block of the next run is good | regressions/readers/test_run_reports.py: `test_flag_no_block_for_a_masked_readout_that_was_removed` |
| `commands/query_reads_stale_files` | While manager:0 hangs, `event`, `runs`, `log` and `good-blocks` with `--data` read the host's own files | regressions/control/test_queries_in_outages.py: `test_read_no_stale_files_while_the_first_manager_hangs` |
| `commands/replaced_manager_denies_run_in_lists` | A replaced manager denies a confirmed run in `runs`, `log` and `good-blocks` | regressions/control/test_replaced_managers.py: `test_deny_no_later_run_in_a_list` |
| `commands/slow_archive_blocks_denials` | While the HTTP port of storage:0 does not answer, no query gets `not_triggered` | regressions/control/test_queries_in_outages.py: `test_deny_an_event_while_the_first_archive_does_not_answer` |
| `commands/standby_refuses_committed_command` | `ctl` reports a standby's 400 as a refusal, while the active manager commits the command | regressions/control/test_command_refusals.py: `test_take_no_refusal_from_a_standby_with_an_old_cluster_file` |
| `completions/early_claim_blocks_copied_run` | A run that `copy --prune` has pruned stops all retirements if a transfer had begun it | regressions/transfer/test_retirement_with_gaps.py: `test_retire_a_run_that_a_copy_has_pruned` |
| `completions/remote_audit_omits_dead_time` | `audit --config` omits a run's `dead_time_by_type`, and fails once the next run has started | regressions/readers/test_run_reports.py: `test_audit_the_dead_time_of_a_trigger_type_remotely` |
| `completions/remote_audit_rejects_summary` | `audit --config` fails for an intact run with an unmask before its first event | regressions/readers/test_run_reports.py: `test_audit_a_mask_that_ends_before_the_first_event_remotely` |
| `connectors/new_calibration_blocks_every_run` | After a calibration file changes, the cluster no longer starts on its data directory | regressions/selection/test_menu_changes.py: `test_take_a_run_after_a_restart_with_a_new_calibration` |
| `connectors/subscribe_follows_replaced_manager` | After a failover, `subscribe` yields nothing of later runs while the replaced manager still answers | regressions/control/test_replaced_managers.py: `test_continue_a_subscription_into_the_next_run` |
| `control/long_run_summary_never_answers` | The summary of a 10-hour run with 600 paths never arrives, and takes gigabytes on the storage nodes | regressions/selection/test_large_menus.py: `test_summarize_a_run_with_many_blocks_and_paths` |
| `control/refused_command_takes_effect` | A command that `ctl` reported as refused takes effect later | regressions/control/test_command_refusals.py: `test_apply_no_delayed_attempt_of_a_refused_command` |
| `control/resumed_manager_denies_run` | A manager that resumes from a pause says that a decided event's run does not exist | regressions/control/test_replaced_managers.py: `test_mark_the_old_answers_of_a_resumed_manager` |
| `control/stop_trusts_stale_manager` | `ctl stop` reports success, with the previous run's counts, while the run is still draining | regressions/control/test_replaced_managers.py: `test_report_no_stop_from_the_status_of_an_earlier_run` |
| `copiers/full_disks_clear_data_loss` | Full disks end `data_loss`, and the lost events are reported as having one copy | regressions/storage/test_known_damage.py: `test_keep_the_loss_alarm_when_the_disks_fill` |
| `copiers/run_list_omits_readable_run` | `good-blocks` omits a run that another storage node can read | regressions/control/test_queries_in_outages.py: `test_list_a_run_that_only_a_lagging_archive_has` |
| `core/all_masked_blames_buffers` | With every source masked, a run starts, never fires, and its dead time is charged to full buffers | regressions/sources/test_source_masks.py: `test_refuse_a_run_with_every_source_masked` |
| `core/clock_step_hides_transfer_backlog` | After a step back of the wall clock, the transfer backlog has the age 0 and no alarm, also in later runs | regressions/control/test_alarm_conditions.py: `test_age_the_backlog_after_the_wall_clock_steps_back` |
| `core/damaged_ledger_file_names_old_holder` | One flipped bit in one node's ledger file makes the event query name a dead node as a holder | regressions/storage/test_known_damage.py: `test_name_the_new_holders_although_a_ledger_file_is_damaged` |
| `core/dead_front_end_discards_backlog` | A front end that fails costs the whole backlog, although its healthy readout holds those fragments | regressions/sources/test_source_masks.py: `test_keep_the_backlog_of_a_readout_whose_front_end_has_failed` |
| `core/mask_before_run_ignores_from_event` | `ctl mask --from-event N` before a run is confirmed "from event N", but masks the run from its first event | regressions/sources/test_source_masks.py: `test_refuse_a_mask_from_a_later_event_between_runs` |
| `crashes/large_menu_disconnects_filters` | A `configure` command with an oversized menu makes every filter drop its manager, during a run | regressions/selection/test_large_menus.py: `test_refuse_an_oversized_menu_without_closing_a_connection` |
| `crashes/oversized_entry_blocks_storage` | One committed ledger entry above 4 MiB cuts off every storage node for good, restarts included | regressions/selection/test_large_menus.py: `test_archive_the_path_counts_of_many_blocks_that_commit_at_once` |
| `crashes/prescaled_paths_stall_run` | With many prescaled paths, a filter's report exceeds the frame limit, and the run stalls for good | regressions/selection/test_large_menus.py: `test_drain_a_backlog_of_events_that_fire_many_paths` |
| `crashes/repeated_reports_exceed_send_queue` | After a failover, a filter with over 64 MiB of uncommitted reports never rejoins, and logs nothing | regressions/selection/test_large_menus.py: `test_repeat_many_verdicts_to_the_next_manager` |
| `deletion/refused_configure_ends_only_worker` | REGRESSION: a refused `configure` leaves no working filter if `spare_workers = 0` | regressions/selection/test_menu_changes.py: `test_take_a_run_after_a_refused_configure_without_spare_workers` |
| `deploy/up_fails_on_full_disk` | `talvik up` starts no node of a host whose disk is full | regressions/deploy/test_failed_host_disks.py: `test_start_a_storage_host_whose_disk_is_full` |
| `detector/live_time_outside_uncertainty` | At a low trigger rate, a block's true live time lies outside its recorded uncertainty | regressions/trigger/test_time_in_outages.py: `test_cover_the_true_live_time_by_each_block_uncertainty` |
| `detector/pause_ignored_after_hang` | The generator fires through a committed pause if the trigger node hangs meanwhile | regressions/trigger/test_time_in_outages.py: `test_count_each_pause_during_a_hang_of_the_generator`; simulation/dead_time_race_test.cpp: `AgreeWithClientClockAndHardwareLog` |
| `disks/hung_retired_disk_blocks_launcher` | Retiring a node whose disk hangs blocks the launcher, which then restarts no node and ignores `talvik down` | regressions/deploy/test_failed_host_disks.py: `test_restart_a_filter_while_the_disk_of_a_retired_node_hangs` |
| `disks/settled_despite_known_damage` | `settled` is true, without `single_copy`, while the scrub knows of a damaged copy that it cannot repair | regressions/storage/test_known_damage.py: `test_report_a_damaged_copy_that_a_full_disk_cannot_repair` |
| `disks/silent_retired_node_stores_zero_bytes` | After a change of manager, a retired node that has not reported "stores 0 bytes | regressions/storage/test_storage_recovery.py: `test_show_no_zero_bytes_for_a_silent_retired_node` |
| `disks/slow_disk_is_declared_down` | A slow disk that completes every operation is declared down, and flaps | regressions/storage/test_storage_recovery.py: `test_keep_a_node_up_whose_syncs_are_slow` |
| `domains/lost_trigger_times_block_retirement` | Trigger times that were lost earlier block the retirement of a node with a failed disk (c9f8ba2a) | regressions/storage/test_storage_recovery.py: `test_retire_a_failed_disk_although_earlier_trigger_times_are_lost` |
| `exports/configure_evicts_library_of_open_run` | Eight `configure` commands delete the filters' copy of the open run's library | regressions/selection/test_filter_membership.py: `test_rejoin_an_open_run_whose_library_was_replaced_often` |
| `followers/backlog_age_restarts_in_open_run` | A failover or a power cut in an open run resets the backlog's age, and clears `transfer_backlog` | regressions/control/test_alarm_conditions.py: `test_keep_the_backlog_age_of_an_open_run_through_a_failover` |
| `generations/seed_crash_blocks_cold_start` | One crash of the seed member blocks the cold start after a mount has returned | regressions/etcd/test_failed_cold_starts.py: `test_start_after_a_failed_cold_start` |
| `hardware/late_trigger_moves_live_time` | One trigger at the end of an outage turns a pause into dead time | regressions/trigger/test_time_in_outages.py: `test_count_a_pause_during_an_outage_of_the_link_to_the_hardware` |
| `history/block_vetoes_estimated_silently` | - Kind: wrong answer, minor. Promises: T10 (an estimate of a block's totals is declared), T7 (vetoes equal the hardware's log). Not a known bug. | regressions/trigger/test_time_in_outages.py: `test_declare_the_vetoes_that_an_outage_makes_estimates` |
| `history/fired_event_not_triggered` | - Kind: wrong answer. Promise: C11 (an event query gives `in_flight` or `not_triggered` truthfully). Not a known bug. | regressions/control/test_queries_in_outages.py: `test_deny_no_fired_event_while_the_trigger_node_hangs` |
| `history/pause_in_trigger_hang_is_dead` | - Kind: wrong answer (dead time). Promises: T2, T3, B10, and C6 (no trigger is offered during a pause). | regressions/trigger/test_time_in_outages.py: `test_count_each_pause_during_a_hang_of_the_generator`; simulation/dead_time_race_test.cpp: `AgreeWithClientClockAndHardwareLog` |
| `history/replaced_manager_denies_run` | - Kind: wrong answer. Promises: C11 (404 only for an unknown run), C12. Not a known bug. | regressions/control/test_replaced_managers.py: `test_deny_no_event_of_a_later_run` |
| `history/resumed_manager_status_unmarked` | - Kind: wrong answer, minor. Promise: C12 (a manager that cannot know whether it was replaced marks its status). Not a known bug; E45 admits a stale status, but docs/api.md says that it has the header. | regressions/control/test_replaced_managers.py: `test_mark_the_old_answers_of_a_resumed_manager` |
| `history/stop_trusts_replaced_manager` | - Kind: wrong answer. Promises: C6 (`ctl stop` succeeds only when every event has its outcome), C5. Not a known bug. | regressions/control/test_replaced_managers.py: `test_report_no_stop_from_the_status_of_an_earlier_run` |
| `holds/early_hold_masks_last_source` | After an early hold, the manager masks the last source and exceeds `max_masked` | regressions/sources/test_source_masks.py: `test_count_a_mask_with_a_scheduled_end_against_the_limit_of_its_group` |
| `holds/short_busy_holds_trigger_for_masked_source` | A short busy period stops the run for a source that is still masked | regressions/sources/test_source_masks.py: `test_go_on_and_unmask_after_a_busy_period_before_a_scheduled_unmask` |
| `holds/unmask_refused_after_early_hold` | After an early hold, `unmask` is refused or deferred | regressions/sources/test_source_masks.py: `test_go_on_and_unmask_after_a_busy_period_before_a_scheduled_unmask` |
| `identity/exclusive_device_blocks_menu_change` | REGRESSION: with a device that only one process can open, no `configure` works, and an edited prescale blocks the next run | regressions/selection/test_menu_changes.py: `test_change_the_menu_of_a_selection_with_an_exclusive_device`. The key `exclusive` now declares such a device |
| `identity/foreign_disk_serves_without_manager` | While the managers refuse the log, readers take a foreign trigger disk for the cluster's own | regressions/trigger/test_trigger_disks.py: `test_serve_no_times_of_an_earlier_cluster_without_a_manager` |
| `identity/restored_log_reuses_trigger_record` | After `restore-log`, a new run adopts the trigger record of a lost run, and commits events that never fired | regressions/trigger/test_trigger_disks.py: `test_count_no_event_of_a_lost_run_with_the_same_number` |
| `intervals/lost_records_move_live_time_into_pause` | After the loss of the trigger's disk, live time is placed inside a pause | regressions/trigger/test_time_in_outages.py: `test_keep_a_pause_whose_records_are_lost` |
| `ledgers/fired_event_denied_after_trigger_restart` | After a restart of the trigger node, an event that the hardware has fired is `not_triggered` | regressions/control/test_queries_in_outages.py: `test_deny_no_fired_event_while_the_trigger_node_returns_with_an_empty_disk` |
| `maintenance/surviving_standby_accepts_old_log` | After the loss of two etcd machines, the surviving standby forks the ledger, and `restore-log` refuses to repair it | regressions/etcd/test_lost_members.py: `test_write_nothing_to_the_lagging_log_of_the_last_member` |
| `mounts/dead_disk_blocks_settling` | A node on the empty mount point of a dead disk keeps the cluster unsettled, and cannot be retired | regressions/storage/test_absent_disks.py: `test_settle_and_end_a_reload_while_an_absent_disk_may_have_a_trigger_file` |
| `mounts/pause_lifts_repair_reserve` | A short pause of a storage node lets a repair take the space of the undecided events | regressions/storage/test_storage_recovery.py: `test_leave_the_space_of_undecided_events_during_pauses_of_a_repair` |
| `mounts/remount_hides_saved_events` | Events that were saved into empty mount points are hidden by the remount, and then pruned as lost | regressions/storage/test_absent_disks.py: `test_give_up_no_event_whose_holders_lack_their_disks` |
| `mounts/retired_filters_block_start` | Retired filters count as absent, so `start` is refused after an upgrade of the selection library | regressions/selection/test_menu_changes.py: `test_start_with_an_upgraded_library_while_half_of_the_filters_are_retired` |
| `operations/restore_log_repeats_request` | After `restore-log`, a repeated `request_id` takes effect a second time | regressions/etcd/test_lost_members.py: `test_answer_a_repeated_request_after_a_restoration` |
| `plans/unopened_record_hides_vetoes` | The status says that 100% were recorded while the trigger cannot open its record | regressions/storage/test_absent_disks.py: `test_lower_the_recorded_fraction_while_the_trigger_node_lacks_its_disk` |
| `prescales/semaphore_blocks_menu_change` | A filter's only worker with a System V semaphore makes `configure` fail, and `start` after an edit | regressions/selection/test_menu_changes.py: `test_change_the_menu_of_a_selection_with_an_exclusive_device`. The key `exclusive` now declares such a device |
| `probes/host_name_prevents_exit_probe` | The exit probe is never sent to a readout whose host is configured by name | regressions/trigger/test_trigger_disks.py: `test_keep_healthy_sources_if_the_generator_loses_its_disk_and_a_readout` |
| `pruning/late_disks_confirm_loss` | `--allow-lost-events` believes nodes that started before their disks were mounted | regressions/storage/test_absent_disks.py: `test_give_up_no_event_whose_holders_lack_their_disks` |
| `pruning/unlisted_mount_confirms_loss` | `--allow-lost-events` believes nodes that started before an unlisted mount | regressions/storage/test_absent_disks.py: `test_give_up_no_event_whose_holders_lack_their_disks` |
| `pruning/unmounted_disks_confirm_loss` | `--allow-lost-events --prune` deletes intact events of disks that are unmounted under their nodes | regressions/storage/test_unmounted_disks.py: `test_give_up_no_event_whose_holders_are_unmounted` |
| `records/waiting_triggers_stall_masked_source` | A mask from the next trigger does not end the wait while triggers wait in the generator | regressions/sources/test_source_masks.py: `test_end_a_stall_by_a_mask_that_follows_the_waiting_triggers` |
| `reports/alarm_log_omits_node` | `talvik log` never names a node that fails while the same alarm is open for a lower index | regressions/control/test_alarm_conditions.py: `test_log_a_node_that_fails_while_its_alarm_is_open` |
| `reports/console_dialog_run` | Six of the console's dialogs do not show the run, and a stale page can still confirm a command | regressions/control/test_console_safety.py: `test_name_the_run_in_each_dialog_and_disable_all_commands_of_a_stale_page` |
| `reports/console_top_line` | With any dead time, the console's top line hides a critical alarm such as `data_loss` | regressions/control/test_console_safety.py: `test_name_a_critical_alarm_in_the_top_line_despite_dead_time` |
| `reports/frequent_failover_missed` | `frequent_failover` never rises when the active manager crashes and is restarted | regressions/control/test_replaced_managers.py: `test_count_the_failovers_of_managers_that_crash` |
| `reports/full_log_disk_drop_count` | A log does not report the lines that it lost to a full disk | regressions/deploy/test_failed_host_disks.py: `test_count_each_line_that_a_full_log_disk_refuses` |
| `reports/lagging_readout_group` | When several readouts lag together, `readout_lag` names a changing few, and the metric says 0 for the rest | cluster/test_diagnosis.py: `test_lag_alarm_names_all_late_readouts`; regressions/control/test_alarm_conditions.py: `test_export_the_lag_of_each_late_readout` |
| `reports/low_rate_fault_alarm` | At a low trigger rate, 6% of failed selections raise no alarm | regressions/control/test_alarm_conditions.py: `test_report_selection_errors_at_a_low_rate` |
| `reports/pause_during_trigger_hang` | A pause that is committed while the trigger node hangs is ignored | regressions/trigger/test_time_in_outages.py: `test_count_each_pause_during_a_hang_of_the_generator`; simulation/dead_time_race_test.cpp: `AgreeWithClientClockAndHardwareLog` |
| `reports/rare_path_flooding` | `path_flooding` never rises for a rare path | regressions/control/test_alarm_conditions.py: `test_report_the_flood_of_a_rare_path` |
| `reports/replaced_manager_metrics` | A manager that is cut off from etcd exports the cluster's metrics beside its successor | regressions/control/test_replaced_managers.py: `test_export_the_cluster_metrics_only_once` |
| `reports/shared_disk_filling` | `disk_filling` does not rise at 3% free if other data fills the disk | regressions/control/test_alarm_conditions.py: `test_warn_of_a_disk_that_other_files_have_filled` |
| `reports/trigger_outage_dead_time` | While the trigger node is down, the status, the plot and the metrics report 0% dead time | regressions/control/test_alarm_conditions.py: `test_show_an_outage_of_the_trigger_node_as_dead_time` |
| `requests/damaged_ledger_file_deletes_staged_events` | One flipped bit in a ledger file makes a restarted node delete committed events in `staging/` | regressions/storage/test_storage_recovery.py: `test_keep_staged_events_whose_outcomes_are_in_a_damaged_ledger_file` |
| `retirement/retirement_trusts_unmounted_disk` | Retirement takes an unmounted disk for proof of loss, and deletes the only trigger file (rest of 5.5) | regressions/storage/test_unmounted_disks.py: `test_retire_no_run_without_the_trigger_file_of_an_unmounted_disk` |
| `revocations/class_override_resets_configured_fractions` | `replay --set fragments.class.N...` resets the configured fractions of the other classes | regressions/selection/test_menu_changes.py: `test_replay_with_the_configured_fractions_of_other_event_classes` |
| `scale/large_batch_is_never_repaired` | A batch that needs longer than 2 s + size / 5 MB/s to cross the link is never restored | regressions/storage/test_storage_recovery.py: `test_repair_a_batch_that_takes_seconds_on_its_link` |
| `scale/oversized_report_stops_farm` | A filter's report outgrows the 4 MiB frame limit, and the whole farm stops for good | regressions/selection/test_large_menus.py: `test_drain_a_backlog_of_events_that_fire_many_paths` |
| `seeding/replaced_disk_blocks_cold_start` | Replacing a disk that was full at a cold start blocks every later cold start | regressions/etcd/test_failed_cold_starts.py: `test_start_after_a_failed_cold_start` |
| `sources/optional_source_down_before_timeout` | A source that is not required is declared down after 70% of `manager.source_timeout` | regressions/sources/test_source_masks.py: `test_wait_the_whole_timeout_for_an_optional_source` |
| `storage/retirement_waits_for_pruned_batches` | A retired storage node never becomes empty if one of its files is partly pruned | regressions/storage/test_storage_recovery.py: `test_retire_a_node_with_a_partly_pruned_file` |
| `supervision/mask_raises_path_flooding` | A mask raises `path_flooding` in a run that keeps most events | regressions/control/test_alarm_conditions.py: `test_report_no_flood_after_a_mask` |
| `volumes/state_directory_hides_missing_mount` | In the mount namespace of the packaged units, an empty mount point confirms a loss | regressions/storage/test_absent_disks.py: `test_give_up_no_event_whose_holders_lack_their_disks` |
| `witnesses/placeholder_hides_trigger_copy` | The trigger's replacement file without times hides the storage nodes' intact copies | regressions/trigger/test_trigger_disks.py: `test_keep_the_times_of_a_copied_block_with_a_backlog` |

## Ported, and run by hand

| Script | The bug | Test, under `tests/` |
|---|---|---|
| `commands/storage_hedges_halve_throughput` | With more than two storage nodes, overloaded storage links carry almost six copies of each event | regressions/scale/test_large_loads.py: `test_save_three_quarters_of_what_overloaded_storage_links_carry`; unit/filter/batch_replicator_test.cpp: `ask_for_a_third_copy_as_a_hedge_if_the_second_credit_is_late`; unit/storage/credit_issuer_test.cpp: `keep_the_credit_of_a_stalled_filter_while_others_share_the_link` |
| `connectors/subscriber_delays_run` | One subscriber delays the saving of events by seconds if the storage link is under 20 MB/s | regressions/scale/test_large_loads.py: `test_delay_no_event_for_a_subscriber_behind_a_slow_link`; unit/control/sample_fetcher_test.cpp: `queue_one_sample_and_leave_most_of_a_slow_link_idle` |
| `ledgers/readout_memory_grows_during_run` | Every readout's memory grows without bound during a run without faults | regressions/scale/test_large_loads.py: `test_keep_the_memory_of_a_readout_constant`; unit/readout/fragment_timeouts_test.cpp: `keep_no_passed_deadline_while_the_source_makes_progress` |
| `queues/slow_filter_holds_write_credits` | REGRESSION: one filter with a slow path to storage stops all filters from saving events | regressions/scale/test_large_loads.py: `test_save_the_events_of_other_filters_while_one_link_is_slow`; unit/storage/credit_issuer_test.cpp: `admit_one_more_filter_each_time_the_age_of_a_credit_doubles`, `expire_credits_of_slow_filters_that_other_batches_have_overtaken` |
| `scale/large_backlog_blocks_failover` | After a manager failover with over 8.4 million undecided events, the trigger never reaches a manager again | regressions/scale/test_large_loads.py: `test_fail_over_with_millions_of_undecided_events`; unit/transport/tcp_transport_test.cpp: `deliver_burst_above_the_queue_limit_and_report_its_progress` |
| `scale/large_fragments_overflow_send_queue` | A filter requests more from one large source than the readout may queue, and no event is built again | regressions/scale/test_large_loads.py: `test_lose_no_large_fragment_behind_an_overloaded_link`; unit/readout/request_server_test.cpp: `answer_in_order_as_a_congested_connection_drains` |
| `scale/masked_rack_stops_farm` | With many masked sources that answer only some trigger types, a backlog stops the farm for good | regressions/scale/test_large_loads.py: `test_drain_a_backlog_with_hundreds_of_masked_sources`; unit/filter/report_sender_test.cpp: `send_each_set_of_exempt_sources_once` |
| `scale/storage_incast_never_drains` | Many filters that write to a slow storage link never get an event saved | regressions/scale/test_large_loads.py: `test_save_events_at_half_the_link_rate_during_an_incast`; unit/storage/credit_issuer_test.cpp: `keep_credits_of_a_filter_whose_bytes_are_arriving`; unit/storage/payload_receiver_test.cpp: `disconnect_a_sender_only_once_its_bytes_stop` |

## Covered by a test on real processes

| Script | The bug | Test, under `tests/` |
|---|---|---|
| `analysis/stream_filter_ignores_other_files` | `--stream` silently selects nothing in the files of another stream | cluster/test_transfer_completeness.py: `test_refuse_a_stream_that_a_stream_directory_lacks` |
| `analysis/subscriber_is_silent_after_lower_run` | A subscriber discards every sample once the run number has fallen | cluster/test_subscription.py: `test_read_the_paths_of_a_cluster_that_is_set_up_anew` |
| `archives/retired_disks_fail_transfer_from_directory` | `transfer --data` fails once the disks of two retired nodes are removed | cluster/test_transfer_completeness.py: `test_transfer_from_a_directory_without_the_disks_of_retired_nodes` |
| `backlogs/launcher_refuses_valid_plugins` | The launcher refuses two valid source plug-ins that need different versions of one library | cluster/test_bad_input.py: `test_accept_plugins_with_different_libraries_of_one_soname`, `test_fail_check_of_plugin_that_exits_in_load` |
| `backups/event_query_denies_copied_trigger_record` | `talvik event` calls a trigger record lost while a replaced storage node copies it | cluster/test_trigger_record.py: `test_query_event_whose_record_only_one_storage_node_has` |
| `backups/restore_log_skips_absent_directories` | `restore-log DIRECTORY` succeeds without the storage nodes whose directories are elsewhere | cluster/test_log_restoration.py: `test_require_storage_node_that_the_cluster_file_places_elsewhere` |
| `backups/retirement_accepts_other_history` | `transfer --retire` completes, and retires to, a destination that has another history of the run | cluster/test_verification.py: `test_retire_no_run_to_destination_with_another_history`; unit/audit/transfer_test.cpp: `complete_no_directory_with_a_block_after_the_end_of_the_run` |
| `backups/retirement_precedes_run_summary` | A run that is retired before it has a summary disappears from the queries, and can raise a false `ledger_loss` | cluster/test_retirement_gaps.py: `test_read_a_run_that_is_retired_before_it_has_a_summary`; unit/storage/retention_test.cpp: `report_no_loss_while_a_peer_builds_the_summary` |
| `backups/retirement_trusts_damaged_trigger_copies` | U7: the retirement of a storage node releases the last intact copy of a trigger file. | cluster/test_trigger_record.py: `test_repair_damaged_copies_before_releasing_a_retired_node` |
| `clients/copy_has_no_history` | `good-blocks`, `runs`, `log` and `event` do not work on the output of `talvik copy` | cluster/test_reader_agreement.py: `test_give_equal_answers_from_every_source_whole_and_with_a_gap` |
| `clients/empty_block_prescale_differs` | The data directory and the destination give different prescales for empty blocks | cluster/test_good_blocks.py: `test_give_an_empty_block_the_earlier_prescale_everywhere` |
| `clients/empty_blocks_inflate_rate` | The documented recipe overestimates the rate if some blocks have no trigger | cluster/test_good_blocks.py: `test_count_the_live_time_of_empty_blocks` |
| `clients/export_ignores_failed_write` | `talvik export` publishes an HDF5 file with columns of zeros, and exits with 0 | cluster/test_failed_output.py: `test_publish_no_export_after_one_failed_write` |
| `clients/export_replaces_existing_file` | `talvik export` replaces a file that appeared while it ran | cluster/test_failed_output.py: `test_keep_a_file_that_appears_during_an_export` |
| `clients/good_blocks_lists_lost_events` | The cluster's `good-blocks` lists blocks whose events are lost | cluster/test_good_blocks.py: `test_omit_blocks_that_were_pruned_without_lost_events` |
| `clients/manifest_bit_flip_hides_events` | One flipped bit in a block's manifest makes readers omit events without an error | cluster/test_reader_agreement.py: `test_trust_neither_an_unfinished_transfer_nor_the_range_in_a_manifest`, `test_name_a_block_that_a_destination_lacks_and_serve_the_rest` |
| `clients/missing_block_omitted_from_luminosity` | A block that a complete destination lacks is silently left out of the luminosity tables | cluster/test_reader_agreement.py: `test_name_a_block_that_a_destination_lacks_and_serve_the_rest` |
| `clients/moved_block_makes_run_unreadable` | Moving the first block's files to tape makes the whole run, and `good-blocks` of all runs, unreadable | cluster/test_reader_agreement.py: `test_name_a_block_that_a_destination_lacks_and_serve_the_rest` |
| `clients/open_run_has_no_good_copy` | Readers report "no good copy" for the saved events of the last 30 s of an open run | cluster/test_reader_agreement.py: `test_read_the_staged_events_of_an_open_run_and_name_its_undecided_ones` |
| `clients/optional_source_halves_rate` | With `sources`, blocks whose events were never selected count as good, and the rate is wrong | cluster/test_good_blocks.py: `test_account_for_events_that_an_unneeded_source_kept_from_the_selection` |
| `clients/output_write_failure_exits_zero` | Eight commands exit with 0 although their output could not be written | cluster/test_failed_output.py: `test_fail_if_standard_output_is_full`, `test_end_a_watch_quietly_only_if_its_reader_has_left` |
| `clients/pruned_event_names_holders` | The event query says that a pruned event is still on two storage nodes | cluster/test_control_answers.py: `test_name_no_holder_for_event_of_pruned_block` |
| `clients/replay_hashes_new_path_index` | `replay --plugin` reports false differences when a prescaled path has another index | cluster/test_replay.py: `test_prescale_a_reordered_path_as_the_run_did` |
| `clients/replay_override_drops_recorded_prescales` | `replay --set selection.path...` silently replaces all recorded prescales by the cluster file's | cluster/test_replay.py: `test_override_only_the_named_prescale` |
| `clients/selection_output_corrupts_replay_csv` | What a selection prints lands inside the rows of replay's CSV | cluster/test_replay.py: `test_keep_the_output_of_a_selection_out_of_the_rows` |
| `clients/unfinished_transfer_reads_as_whole` | A destination that lacks the last blocks of a run reads as the whole run | cluster/test_reader_agreement.py: `test_trust_neither_an_unfinished_transfer_nor_the_range_in_a_manifest` |
| `coldstarts/good_blocks_ignores_damaged_header` | `good-blocks` does not report a stream file whose header is damaged | cluster/test_rate_recipe.py: `test_report_a_damaged_header_with_the_good_blocks` |
| `commands/down_hangs_in_paused_run` | `talvik down` never gives up, even with `--force`, if the run is paused and etcd has no quorum | cluster/test_control_answers.py: `test_give_up_on_paused_run_without_quorum` |
| `commands/reload_leaves_retired_node_down` | `talvik reload` no longer starts a retiring storage node that has stayed down | cluster/test_membership.py: `test_restart_retiring_node_on_reload` |
| `commands/repeated_reload_reports_success` | A repeated `talvik reload` exits with 0 although the added node has still not joined | cluster/test_membership.py: `test_fail_each_reload_until_the_added_node_has_joined` |
| `commands/retirement_waits_for_other_failed_node` | If another storage node fails during a retirement, `talvik reload` never returns | cluster/test_membership.py: `test_finish_retirement_although_another_node_has_failed` |
| `completions/moved_manifests_fail_after_upgrade` | `--run N --allow-removed-files` fails for moved manifests of a run that 96d4b4e has retired | cluster/test_released_data.py: `test_allow_manifests_of_a_retired_run_to_move_after_the_upgrade` |
| `connectors/dump_calls_kept_event_rejected` | `dump --event` says that an accepted event "was rejected or not triggered | cluster/test_reader_agreement.py: `test_trust_neither_an_unfinished_transfer_nor_the_range_in_a_manifest`, `test_read_the_staged_events_of_an_open_run_and_name_its_undecided_ones` |
| `connectors/empty_conditions_version_is_good` | A block is good although its workers loaded the conditions "v2" and  | cluster/test_conditions.py: `test_flag_blocks_with_two_versions` |
| `connectors/open_run_reads_with_silent_gaps` | Readers, `outcomes` and `export` omit the undecided events of an open run without any sign | cluster/test_reader_agreement.py: `test_read_the_staged_events_of_an_open_run_and_name_its_undecided_ones` |
| `connectors/reader_fails_in_rolling_restart` | A reader with `--config` fails when storage nodes are absent one after the other | cluster/test_reader_agreement.py: `test_return_to_a_storage_node_that_was_absent_at_first` |
| `connectors/replay_ignores_selection_version` | `replay` silently uses another calibration than the run's, although the selection's version shows it | cluster/test_replay.py: `test_refuse_another_version_of_the_same_library` |
| `control/election_timeout_stays_raised` | After a passing etcd fault, each later loss of the etcd leader stops commits for about 5 s, and no alarm says so | cluster/test_etcd.py: `test_keep_election_timeout_while_the_peer_ports_are_blocked`, `test_reset_election_timeout_without_a_cold_start_once_writes_are_fast`. It reads the members' timeouts instead of timing an election |
| `control/etcd_bit_flip_reuses_run_number` | One flipped bit on one of three etcd disks changes the ledger's state, and a run number is used twice | cluster/test_etcd.py: `test_seed_from_another_member_after_a_flipped_bit`; unit/etcd/etcd_files_test.cpp: `detect_each_flipped_bit_and_each_missing_key`, `return_no_snapshot_with_a_damaged_value` |
| `control/forced_block_prune_missing_from_log` | `talvik log` omits a forced `prune_blocks`, which deletes the only copies of events | cluster/test_control_answers.py: `test_log_forced_block_prune` |
| `control/repeated_request_gets_error` | A repeated `request_id` of a committed deletion gets 502 instead of its first result | cluster/test_control_answers.py: `test_confirm_repeated_deletion_without_storage_nodes` |
| `copiers/partial_restore_understates_data_loss` | After a partial restoration, `data_loss` omits events that are still lost | cluster/test_storage_disks.py: `test_report_all_lost_events_during_the_repair_of_a_partial_restoration` |
| `copiers/silent_peer_delays_trigger_copies` | One silent storage node stalls the trigger record's copier on all others, and makes its alarm flap | cluster/test_trigger_record.py: `test_copy_trigger_files_while_a_storage_node_hangs` |
| `core/foreign_trigger_disk_invents_events` | A new run adopts the trigger record of an earlier cluster's run, and commits events that never fired | cluster/test_foreign_data.py: `test_continue_no_trigger_record_of_another_cluster` |
| `core/masked_rejection_lists_no_source` | The event query says that an event which was rejected under a mask lacked no source | cluster/test_control_answers.py: `test_list_masked_source_of_rejected_event` |
| `core/offline_query_denies_fired_event` | On a stopped cluster, `talvik event` calls events of an open hardware run `not_triggered` although they have fired | cluster/test_control_answers.py: `test_deny_no_event_of_open_run_offline` |
| `counters/restart_after_small_jump_adds_events` | A stop soon after a restart of the trigger node turns a small counter jump into events | cluster/test_raw_tail.py: `test_flag_blocks_and_add_no_event_after_counter_jump_without_records` |
| `crashes/nested_json_crashes_managers` | One command with deeply nested JSON arrays crashes any manager, standbys too | unit/control/server_test.cpp: `reject_malformed_commands`; cluster/test_api_access.py: `test_survive_long_and_nested_requests_with_unlimited_stack` |
| `deletion/edited_directory_stalls_open_run` | REGRESSION: an edited plug-in directory and node restarts stall the open run, whose rest is stored unselected | cluster/test_selection_dependencies.py: `test_continue_run_if_nodes_restart_with_another_release` |
| `deletion/manager_directory_renames_library` | REGRESSION: a manager with another plug-in directory makes the ledger name a library that did not decide | cluster/test_menu_agreement.py: `test_ignore_stale_library_of_one_manager` |
| `deploy/bad_files_pass_the_early_checks` | `talvik check` passes without `api.crt`, and a bad source or trigger plug-in gives exit status 1 | cluster/test_bad_input.py: `test_check_needs_the_certificates_of_local_nodes`, `test_refuse_plugin_without_entry_point` |
| `deploy/check_accepts_files_that_cannot_run` | `talvik check` accepts files with long parameter arrays that cannot run | cluster/test_bad_input.py: `test_check_refuses_oversized_menu`, `test_run_file_whose_resolved_text_exceeds_the_file_limit` |
| `deploy/deep_toml_key_crashes_managers` | A menu with a very long dotted key crashes the active manager | cluster/test_bad_input.py: `test_refuse_file_with_deep_dotted_key`; cluster/test_api_access.py: `test_survive_long_and_nested_requests_with_unlimited_stack` |
| `deploy/good_blocks_use_wrong_source_group` | `good-blocks --sources GROUP` resolves the group with the storage node's file, not the run's | cluster/test_good_blocks.py: `test_resolve_a_group_with_the_configuration_of_each_run` |
| `deploy/range_header_crashes_nodes` | Under `ulimit -s unlimited`, one request without the token crashes a manager or a storage node | cluster/test_api_access.py: `test_survive_long_and_nested_requests_with_unlimited_stack` |
| `deploy/reload_refused_by_unlisted_aggregator` | With aggregators, `talvik reload` refuses documented additions | cluster/test_aggregators.py: `test_move_unlisted_aggregators_at_a_reload` |
| `deploy/retirement_makes_old_bad_blocks_good` | Retiring a run of the previous release turns its bad blocks into good ones | cluster/test_released_data.py: `test_list_no_released_block_with_a_selection_error_after_its_retirement` |
| `destinations/retirement_excuses_unaccepted_gap` | `--retire` retires a run whose blocks no given destination has, without `--new-destination` | unit/audit/transfer_test.cpp: `excuse_no_gap_by_the_claim_or_as_removed_files`; cluster/test_transfer.py: `test_prune_nothing_while_the_destination_is_absent` |
| `disks/hung_storage_disk_blocks_follower` | One hung storage disk stops `transfer --follow --prune` on that host for good | cluster/test_transfer_recovery.py: `test_prune_while_the_disk_of_a_node_hangs` |
| `disks/retirement_of_failed_disk_never_ends` | `talvik reload` never returns for the retirement of a node whose disk has failed | cluster/test_launcher_disks.py: `test_retire_running_node_whose_disk_has_failed` |
| `domains/replay_ignores_value_of_cluster_file` | After a `configure`, `replay --set` ignores a value that equals the cluster file's | cluster/test_replay.py: `test_override_a_configured_value_with_that_of_the_cluster_file` |
| `domains/restore_log_uses_retired_archive` | `restore-log DIRECTORY` takes storage nodes in another directory for lost disks (6a840d2d) | cluster/test_log_restoration.py: `test_require_storage_node_that_the_cluster_file_places_elsewhere`, `test_require_storage_node_whose_directory_is_absent_or_empty` |
| `domains/silent_node_delays_trigger_copies` | A silent storage node stops the copies of the open run's trigger record for 20 s (c9f8ba2a) | cluster/test_trigger_record.py: `test_skip_a_silent_node_when_verifying_copies` |
| `edits/multiline_create_error_hides_cause` | A `create` error with a line break gives exit status 1, and only its last line is shown | cluster/test_create_errors.py: `test_report_all_lines_of_create_error` |
| `edits/slow_failed_create_keeps_readouts_down` | A `create` that fails after more than 1 s gives no exit status, so the service never restarts | cluster/test_create_errors.py: `test_retry_create_beyond_restart_budget` |
| `exports/prescale_refuses_path_with_equals_sign` | `ctl prescale` cannot name a path such as `njets>=2` | cluster/test_menu_commands.py: `test_prescale_path_whose_name_has_separators` |
| `exports/replay_override_corrupts_parameters` | `replay --set` gives the selection other parameters than the option says | cluster/test_replay.py: `test_pass_the_recorded_parameters_with_only_the_overrides` |
| `exports/replay_reformats_parameters` | Replay refuses an unchanged selection whose version has a hash of its parameters | cluster/test_replay.py: `test_pass_the_recorded_parameters_with_only_the_overrides` |
| `exports/subscriber_oversamples_slow_events` | A subscriber's sample has too many of the events whose selection is slow | cluster/test_subscription.py: `test_sample_fast_events_as_often_as_slow_ones` |
| `exports/subscriber_reads_other_cluster` | `subscribe` yields the events of another cluster that has taken the ports | cluster/test_subscription.py: `test_yield_no_event_of_another_cluster_on_the_same_ports` |
| `histories/cold_start_wait_blames_manager` | The wait for a hung storage node after a cold start is charged to a healthy manager | cluster/test_time_accounting.py: `test_charge_wait_after_cold_start_to_hung_storage_node` |
| `identity/earlier_directory_answers_from_live_cluster` | `--data` on an earlier cluster's directory reads and commands the live cluster | cluster/test_control_answers.py: `test_send_no_command_from_directory_of_earlier_cluster` |
| `losses/repeated_transfer_keeps_recovered_loss` | After one failed report, a repeated transfer does not revoke the loss of a recovered block | cluster/test_good_blocks.py: `test_omit_good_block_with_lost_events_before_pruning` |
| `losses/silent_trigger_delays_block_transfer` | A silent trigger node delays the transfer of closed blocks by 10 s | cluster/test_data_access.py: `test_transfer_a_copied_block_without_reading_from_the_trigger`. It requires no read from the trigger node instead of timing the transfer |
| `maintenance/added_nodes_take_trigger_record` | A storage node copies no trigger file from a node that a reload has added | cluster/test_trigger_record.py: `test_copy_the_record_from_a_node_that_a_reload_has_added` |
| `maintenance/data_loss_outlasts_holder_return` | `data_loss` names intact events for the rest of a repair after their holder has returned | cluster/test_storage_disks.py: `test_clear_a_loss_when_the_other_holder_returns_during_a_repair` |
| `maintenance/follower_ignores_added_storage_nodes` | After the addition of etcd members, a running follower ignores all new storage nodes | cluster/test_transfer.py: `test_follow_storage_nodes_that_are_added_with_a_restart` |
| `maintenance/replacement_during_run_loses_trigger_record` | Replacing the storage machines during a run loses the trigger records of earlier runs | cluster/test_trigger_record.py: `test_report_an_uncopied_earlier_run_during_a_run` |
| `maintenance/restore_log_skips_retiring_node` | `restore-log` skips a node that is being retired, although it may have the longest archive | cluster/test_log_restoration.py: `test_require_retired_storage_node_that_still_holds_events` |
| `operations/audit_skips_retired_runs_at_destination` | `talvik audit --transferred DESTINATION` is clean although a retired run's files are gone | cluster/test_transfer_completeness.py: `test_audit_retired_runs_at_their_destination` |
| `operations/copy_cannot_reuse_path` | `talvik copy --prune` can never use a path twice | cluster/test_transfer_completeness.py: `test_copy_two_runs_to_the_same_path` |
| `operations/down_without_token_file_kills_readouts` | `talvik down` crashes the supervisor if `api_token` is absent, and the undecided events are discarded | cluster/test_readout_protection.py: `test_down_drains_run_without_token_file`, `test_down_refuses_while_the_run_cannot_be_stopped` |
| `operations/moved_control_host_is_no_standby` | After the documented change of a control host's address, its manager is no standby, and no alarm says so | cluster/test_membership.py: `test_name_standby_whose_new_address_the_nodes_do_not_know` |
| `operations/rollback_to_first_release_truncates_archives` | One start of commit cbf6d5c erases the newer ledger entries on every storage node | cluster/test_released_data.py: `test_lock_the_first_release_out_of_continued_archives` |
| `operations/rollback_truncates_ledger_archives` | One start of the previous release erases the newer ledger entries on every storage node | cluster/test_released_data.py: `test_mark_continued_directories_so_that_released_builds_refuse_them`; cluster/test_bad_input.py: `test_refuse_directory_of_newer_build`; unit/storage/storage_node_test.cpp: `leave_ledger_records_of_newer_version_unchanged` |
| `operations/sigterm_after_start_kills_readouts` | SIGTERM in a host's first second kills readouts that hold undecided events | cluster/test_readout_protection.py: `test_keep_readout_on_sigterm_during_start_of_its_host` |
| `operations/transfer_from_copy_reports_later_run_lost` | `talvik transfer --data COPY` says that intact events of later runs have no good copy | cluster/test_transfer_completeness.py: `test_transfer_only_the_run_of_a_copy` |
| `outcomes/event_without_fragments_has_time_zero` | The selection gets the trigger time 0 for an event whose sources are all masked, and the audit fails | cluster/test_failures.py: `test_pass_trigger_time_of_event_without_fragments` |
| `plans/full_disk_drops_plan_and_forks_ledger` | A member with a full disk adopts a plan that it has not stored, so an old log wins later | cluster/test_etcd_disks.py: `test_adopt_no_plan_that_a_full_disk_cannot_store` |
| `plans/reload_refuses_new_address_of_first_host` | The procedure for a new address fails for the first host of the packaged layout | cluster/test_membership.py: `test_fail_over_to_manager_with_new_address` |
| `plans/replaced_trigger_host_blocks_run` | A replaced trigger machine without the old one's mount takes no data, and the run cannot stop | cluster/test_disks.py: `test_continue_a_run_once_the_trigger_has_a_disk` |
| `procedures/etcd_bit_flip_spreads_to_all_members` | One flipped bit on the etcd leader's disk spreads to every member that restarts (rest of 1.4) | cluster/test_etcd.py: `test_survive_flipped_bit_on_the_leader_and_a_rolling_restart`, `test_replace_damaged_database_of_a_running_member`; unit/etcd/recovery_policy_test.cpp: `replace_damaged_logs_one_at_a_time_and_voters_first` |
| `procedures/retirement_drops_last_trigger_record` | `talvik reload` releases a retired storage node's disk that holds the last copy of the trigger record | cluster/test_trigger_record.py: `test_retire_the_node_with_the_only_copy` |
| `procedures/retirement_skips_files_without_manifest` | `--retire --allow-removed-files` reads no stream file of a block whose manifest has left (rest of 5.10) | cluster/test_verification.py: `test_retire_no_run_with_a_damaged_file_without_manifest` |
| `procedures/verification_reads_cache_without_direct_io` | On ext4 with `data=journal`, the verification before pruning still reads mapped pages (rest of 5.4) | cluster/test_transfer_evidence.py: `test_prune_no_mapped_file_without_direct_io` |
| `pruning/down_trusts_stale_manager` | `talvik down` trusts a replaced manager, and ends the readouts of a run in progress | cluster/test_readout_protection.py: `test_down_prefers_run_lock_to_unconfirmed_status` |
| `pruning/export_needs_hard_links` | `talvik export` always fails on a FUSE mount without hard links | cluster/test_failed_output.py: `test_keep_a_file_that_appears_during_an_export` |
| `readers/console_mislabels_latency_limit` | The console says "0 events over 250 ms" when every event took over 400 ms (9.11 again) | cluster/test_console.py: `test_name_the_latency_limit_of_the_run` |
| `readers/export_drops_event_flags` | The export's `events/flags` lacks `trigger_record_lost`, which its `outcomes/flags` has | cluster/test_rate_recipe.py: `test_flag_blocks_and_events_that_lost_their_trigger_types` |
| `readers/lost_trigger_types_leave_good_blocks` | The loss of the trigger's disk lowers the rate of a path that depends on the trigger type, in a good block | cluster/test_rate_recipe.py: `test_flag_blocks_and_events_that_lost_their_trigger_types` |
| `readers/masked_partial_source_leaves_good_blocks` | Blocks are good although a source that answers only some types is masked, and its rate is too low | cluster/test_rate_recipe.py: `test_flag_masked_blocks_without_a_trigger_for_the_source` |
| `readers/mixed_directory_hides_absent_file` | In a directory with two streams, an absent file still adds its live time, and the rate is too low | cluster/test_rate_recipe.py: `test_omit_a_block_that_lacks_one_stream_of_its_directory` |
| `readers/truncated_file_hides_stream_directory` | One truncated file makes its whole stream directory unreadable | cluster/test_rate_recipe.py: `test_read_past_a_truncated_file` |
| `readers/type_limit_leaves_good_blocks` | Blocks in which `max_in_flight` throttled a type are good, and the recipe gives too low a rate for it | cluster/test_rate_recipe.py: `test_subtract_the_dead_time_of_a_type` |
| `receipts/data_loss_outlasts_restored_files` | `data_loss` lasts after the files are restored, and hides `single_copy` | cluster/test_storage_disks.py: `test_clear_a_loss_when_the_other_holder_returns_during_a_repair` |
| `receipts/holder_outage_hides_uncopied_trigger_record` | After an outage of its peer, no alarm shows that a new disk lacks the trigger record | cluster/test_trigger_record.py: `test_report_an_uncopied_run_as_soon_as_its_holder_returns` |
| `receipts/open_run_hides_uncopied_trigger_record` | No alarm shows that a new disk lacks the trigger record of the open run | cluster/test_trigger_record.py: `test_report_uncopied_blocks_of_the_open_run` |
| `receipts/removed_files_option_excuses_rollback` | `--allow-removed-files` retires a run after the rollback of one of two destinations | cluster/test_retirement_gaps.py: `test_retire_no_run_after_a_rollback_of_one_destination` |
| `receipts/unsummarized_run_hides_all_runs` | A ledger file that is lost before its run has a summary makes every list of runs fail | cluster/test_transfer.py: `test_list_the_other_runs_if_one_has_lost_a_ledger_file_before_its_summary` |
| `records/rolling_domain_change_disconnects_filters` | A change of `failure_domain`, one node at a time, makes the manager disconnect every filter | cluster/test_storage.py: `test_join_domains_by_restarting_the_managers_first` |
| `remounts/create_retries_block_down` | Retries of a slowly failing `create` make `talvik down` wait 40 s and fail | cluster/test_create_errors.py: `test_stop_during_retry_of_create` |
| `remounts/failed_create_uses_restart_budget` | A failed `create` after the last allowed restart leaves the node down | cluster/test_create_errors.py: `test_retry_create_with_exhausted_restart_budget` |
| `remounts/trigger_starts_in_mount_point` | A trigger that starts without its disk raises no alarm, and its own advice loses a block | cluster/test_disks.py: `test_continue_a_run_once_the_trigger_has_a_disk` |
| `remounts/two_returned_mounts_block_cold_start` | A cold start with all disks waits after two members have run in their mount points | cluster/test_etcd_disks.py: `test_start_after_two_mounts_have_returned` |
| `reports/hung_log_disk_blocks_start` | A node does not start while the disk of its log hangs | cluster/test_logging.py: `test_node_starts_while_its_log_cannot_be_opened` |
| `reports/incomplete_alert_missed` | `TalvikIncompleteEvents` does not fire for events that are lost together with the active manager | cluster/test_metrics.py: `test_incomplete_alert_follows_the_count_through_a_failover` |
| `reports/isolated_manager_log_gap` | `talvik log` has no entry for an outage of the managers' network | cluster/test_shift_history.py: `test_log_shows_an_outage_of_the_managers_network`; unit/control/monitoring_test.cpp: `record_outage_of_manager_that_hears_no_node`; unit/control/diagnosis_test.cpp: `blame_no_other_node_while_manager_is_cut_off` |
| `reports/log_order_follows_wall_clock` | After a failover to a manager with an earlier clock, `talvik log` reorders commands | cluster/test_shift_history.py: `test_log_keeps_its_order_after_a_failover_to_an_earlier_clock`; unit/control/diagnosis_test.cpp: `keep_samples_in_order_when_clock_changes` |
| `results/recipe_fails_on_lost_events` | The documented recipe raises an exception if one block has lost events | cluster/test_good_blocks.py: `test_read_only_the_good_blocks_in_the_recipe` |
| `revocations/full_member_blocks_other_rejoins` | An etcd member with a full disk keeps healthy members from rejoining | cluster/test_etcd_disks.py: `test_rejoin_beside_a_member_whose_etcd_cannot_start` |
| `runbooks/failed_create_stops_node_unit` | A source's `create` fails at boot, and `talvik-node@` leaves the readout down | cluster/test_bad_input.py: `test_restart_node_unit_after_failed_create` |
| `runbooks/restore_log_trusts_empty_mount_point` | `restore-log` takes a missing mount for an empty archive, and forks the ledger | cluster/test_log_restoration.py: `test_require_storage_node_whose_directory_is_absent_or_empty`; cluster/test_disks.py: `test_restore_the_log_only_between_current_disks` |
| `runbooks/restored_hardware_run_continues` | `restore-log` does not close a run with trigger hardware, which then loses every event or hangs | cluster/test_log_restoration.py: `test_close_hardware_run_whose_last_commits_are_lost` |
| `runbooks/returned_trigger_disk_is_not_copied` | A trigger disk that returns is not copied, so the documented replacement loses the earlier runs' records | cluster/test_trigger_record.py: `test_copy_the_record_of_a_trigger_disk_that_returns` |
| `runbooks/trigger_copies_fill_reserved_space` | After an upgrade, copies of the trigger record fill the reserved space, and no node archives the ledger | cluster/test_trigger_record.py: `test_keep_copies_out_of_the_space_for_the_ledger` |
| `selections/overwritten_dependency_changes_verdicts` | `cp` over a selection's dependency changes the verdicts of the open run, and the ledger names the old build | cluster/test_selection_dependencies.py: `test_give_no_verdict_from_dependency_overwritten_without_truncation`, `test_give_no_verdict_from_overwritten_dependency` |
| `supervision/election_timeout_resets_early` | `timeout_level` returns to 0 after 2 s of fast writes, where the manual says about 10 s | cluster/test_etcd.py: `test_reset_election_timeout_without_a_cold_start_once_writes_are_fast` |
| `supervision/failed_create_disables_service_restart` | A source's `create` fails once at boot, and `talvik.service` leaves the whole host down | cluster/test_bad_input.py: `test_let_service_restart_if_device_of_source_is_not_ready` |
| `timeline/filters_restarted_first_stall_open_run` | Filters that restart with an edited plug-in directory before the manager never rejoin the open run | cluster/test_selection_dependencies.py: `test_continue_run_if_nodes_restart_with_another_release` |
| `transfer/backlog_stays_after_manager_outage` | A transferred run stays in the backlog, and its alarm never clears | cluster/test_transfer_recovery.py: `test_report_to_a_manager_that_returns` |
| `transfer/blocked_retirement_exhausts_descriptors` | One blocked retirement makes a follower run out of descriptors, and stop pruning | cluster/test_transfer_recovery.py: `test_keep_no_descriptor_for_a_run_that_awaits_retirement` |
| `transfer/destination_audit_skips_run_without_identity` | The audit of a destination is clean although a run in it is unreadable | cluster/test_transfer_completeness.py: `test_fail_the_audit_of_a_run_without_its_identity` |
| `transfer/destination_denies_dropped_raw_data` | The destination's summary says `raw_data_dropped: false` for a run whose raw data was dropped | cluster/test_transfer_completeness.py: `test_record_dropped_raw_data_at_the_destination` |
| `transfer/destination_without_events_is_complete` | A destination with none of a run's events passes as a complete copy | cluster/test_transfer_completeness.py: `test_fail_for_a_destination_that_was_added_after_the_pruning` |
| `transfer/follower_exits_if_started_before_mount` | The production command exits for good if it starts before a destination is mounted | cluster/test_transfer_recovery.py: `test_wait_for_the_second_disk` |
| `transfer/follower_fails_on_stale_lock_file` | A follower never recovers after its destination is mounted again | cluster/test_transfer_recovery.py: `test_lock_again_after_a_remount` |
| `transfer/follower_started_without_manager_is_not_recorded` | A follower that starts while no manager is active is never recorded | cluster/test_transfer_recovery.py: `test_report_to_a_manager_that_returns` |
| `transfer/good_blocks_lists_blocks_with_lost_events` | `good-blocks` on the cluster lists blocks that were pruned without their lost events | cluster/test_good_blocks.py: `test_omit_blocks_that_were_pruned_without_lost_events` |
| `transfer/repeated_transfer_hides_damage_of_pruned_run` | With `--prune`, `--run N` does not report the damage of a pruned run | cluster/test_transfer_completeness.py: `test_report_gaps_and_damage_among_the_pruned_blocks` |
| `transfer/returning_destination_is_complete_with_gap` | A destination that missed some pruned blocks is declared complete without a message | cluster/test_transfer_completeness.py: `test_report_gaps_and_damage_among_the_pruned_blocks` |
| `transfer/second_follower_disables_backlog_alarm` | One `transfer --follow --run N` disables the backlog alarm for all later runs | cluster/test_transfer_recovery.py: `test_raise_the_backlog_alarm_after_a_follower_of_one_run` |
| `transfer/standby_follower_abandons_run` | An instance whose mount was briefly absent abandons the run, which blocks all retirements | cluster/test_transfer_recovery.py: `test_finish_a_run_that_went_on_while_unmounted` |
| `transfer/transfer_after_stop_omits_last_blocks` | `ctl stop && transfer --run N` exits with 0 without the run's last blocks | cluster/test_transfer_completeness.py: `test_wait_for_the_archives_to_have_the_stop` |
| `transfer/transfer_drops_run_that_is_retired_meanwhile` | A transfer exits with 0 after writing a part of a run that another transfer retires | cluster/test_transfer_completeness.py: `test_fail_for_a_run_that_another_transfer_retires` |
| `transfer/transfer_trusts_stale_archive` | A transfer reports success when only a node with an old archive answers | cluster/test_transfer_completeness.py: `test_trust_no_single_archive_without_a_manager` |
| `transfer/transfer_writes_into_empty_mount_point` | A running transfer writes into the mount point of a volume that was unmounted | cluster/test_transfer_recovery.py: `test_write_nothing_into_the_mount_point` |
| `votes/replay_ignores_selection_table` | `replay --set selection=TABLE` ignores its parameters and reports no difference (fb614e7e) | cluster/test_replay.py: `test_override_the_parameters_of_a_configured_menu` |
| `votes/replay_refuses_configured_parameter` | `replay --set` refuses an array element that `ctl configure` added (fb614e7e is incomplete) | cluster/test_replay.py: `test_override_the_parameters_of_a_configured_menu` |
| `votes/touched_dependency_stops_farm` | `touch` on a dependency restarts every selection worker at once (e0382adc) | cluster/test_selection_dependencies.py: `test_keep_workers_if_dependency_is_touched` |
| `witnesses/closed_block_is_not_copied_in_pause` | While no event is decided, closed luminosity blocks are not copied, and the loss of the trigger's disk fails the audit | cluster/test_trigger_record.py: `test_copy_blocks_that_end_during_a_pause` |
| `witnesses/hung_trigger_delays_storage_shutdown` | A hung trigger node delays a storage node's exit by up to 10 s | cluster/test_trigger_record.py: `test_stop_a_storage_node_while_the_trigger_hangs`. Its limit is 7 s instead of 4 s; the bug took 10 s |
| `witnesses/settled_without_trigger_copy` | `settled` is true although a storage node skipped the trigger record, and the next replacement destroys it | cluster/test_trigger_record.py: `test_stay_unsettled_while_the_only_copy_is_unreadable` |
| `witnesses/unreadable_trigger_copy_blocks_settled` | One unreadable copy of the trigger record keeps the cluster unsettled for good, without an alarm | cluster/test_trigger_record.py: `test_replace_an_unreadable_copy` |
| `witnesses/unreadable_trigger_file_hides_copies` | One unreadable file on the trigger's disk fails the transfer and the readers, although two intact copies exist | cluster/test_trigger_record.py: `test_read_a_copy_if_the_trigger_file_is_unreadable` |

## Covered by a simulated cluster

| Script | The bug | Test, under `tests/` |
|---|---|---|
| `automasks/failover_repeats_mask_of_required_source` | A new manager repeats the `auto_mask_after` mask of a required source, over the held backlog | simulation/source_failure_race_test.cpp: `MaskAfterHeldFragmentsAlthoughTriggerAndManagerFail` |
| `automasks/mask_without_trigger_status_covers_backlog` | A manager without the trigger's status begins an automatic mask before the held backlog | simulation/source_failure_race_test.cpp: `MaskAfterHeldFragmentsAlthoughTriggerAndManagerFail` |
| `automasks/masked_source_blocks_backlog` | The backlog before an automatic mask waits without end for a readout that no filter reaches | simulation/source_failure_race_test.cpp: `DecideBacklogBeforeAutomaticMaskIfFiltersMissTheReadout` |
| `automasks/readout_stall_moves_mask_over_backlog` | A short stall of the readout at the time of an automatic mask costs its whole backlog | simulation/source_failure_race_test.cpp: `MaskAfterHeldFragmentsAlthoughReadoutStalls` |
| `backlogs/source_stall_delays_fresh_events` | After a source has stalled for 1 s, every new event is late for 2.7 s | simulation/backlog_race_test.cpp: `DecideFreshEventsInTimeAfterSourceStall` |
| `coldstarts/trigger_stall_moves_type_dead_time` | After a stall of the trigger node, a type's dead time is in the wrong luminosity block | simulation/trigger_type_race_test.cpp: `SplitDeadTimeOfTypeAmongBlocksOfOutage` |
| `core/busy_level_blamed_for_full_disks` | With trigger hardware that has only a busy level, full storage disks are charged to the hardware | simulation/dead_time_race_test.cpp: `ChargeFullDisksWithinMarginOfBusyLevel` |
| `core/busy_level_blamed_for_trigger_stall` | With trigger hardware that has only a busy level, short stalls of the trigger node are charged to the hardware | simulation/dead_time_race_test.cpp: `ChargeWatchdogToStalledTriggerNode` |
| `counters/small_counter_jump_invents_event` | Without trigger records, a small jump of the counter invents events although healthy readouts could tell | simulation/evidence_race_test.cpp: `InventNoEventForSmallJumpWithoutRecords` |
| `detector/known_108_late_start` | Known bug 108: a start that reaches the hardware late is neither live nor dead | simulation/dead_time_race_test.cpp: `CountDelayOfStartAsDeadTime` |
| `detector/known_108_many_pauses` | Known bug 108: pauses beyond the last 16 of a trigger outage count as dead time | simulation/dead_time_race_test.cpp: `KeepEveryPauseOfOutageAcrossManagerRestart` |
| `hardware/type_dead_time_is_too_low` | With trigger hardware, `dead_time_by_type` is too low, so the documented rate of a type is too | simulation/trigger_type_race_test.cpp: `MeasureRateOfTypeThatOftenReachesItsLimit` |
| `history/dead_time_counted_as_paused` | - Kind: wrong answer (dead time is hidden). Promises: T2 (time is paused only between the commits of a pause and its resume), T3, B10. | simulation/dead_time_race_test.cpp: `AgreeWithClientClockAndHardwareLog` |
| `history/run_clock_loses_time` | - Kind: wrong answer. Promises: T2 and B10 (2 s are neither live nor dead), O13. It has the symptom of known bug 109, whose cause was unknown; this is one cause, with a deterministic script. | simulation/run_clock_race_test.cpp: `RecoverRunClockFromDelayedSamples` |
| `holds/busy_level_blamed_for_partitioned_readout` | Hardware with a busy level is blamed for a readout that the trigger cannot reach | simulation/source_failure_race_test.cpp: `ChargeBusyLevelToUnreachableReadoutBeforeScheduledUnmask` |
| `holds/failover_releases_early_hold` | A failover ends an early hold, and logs that a dead readout has recovered | simulation/source_failure_race_test.cpp: `HandleFailedSourceIfBusyLevelStopsBeforeScheduledUnmask` |
| `holds/mask_covers_backlog_of_disconnected_readout` | An automatic mask covers the backlog of a readout that only the managers miss | simulation/source_failure_race_test.cpp: `MaskAfterHeldFragmentsAlthoughManagersMissTheReadout`, `DecideBacklogIfReadoutThatManagersMissDiesOrRestarts` |
| `holds/stall_blames_held_source_for_storage` | During a hold, `stall` blames the held source for unreachable storage | simulation/source_failure_race_test.cpp: `BlameUnreachableStorageForStallDuringHold` |
| `intervals/pause_without_triggers_becomes_dead_time` | With few triggers, a pause that the hardware obeyed becomes its dead time | simulation/dead_time_race_test.cpp: `KeepObeyedPauseWithoutTriggersOrReadings` |
| `intervals/substitute_stamps_discard_held_fragments` | Substitute stamps discard every fragment that a returning readout holds | simulation/evidence_race_test.cpp: `KeepFragmentsOfPausedReadoutIfGeneratorLosesItsDisk` |
| `ledgers/restart_permits_unmask_of_silent_source` | After a restart of its readout or a new run, a masked source that delivers nothing can be unmasked | simulation/source_failure_race_test.cpp: `ReportMaskedSourceAsSilentUntilItDelivers` |
| `ledgers/scheduled_mask_ends_hold` | A mask that is scheduled for a later event ends the hold of a failed source | simulation/source_failure_race_test.cpp: `KeepHoldOfSilentSourceIfMaskIsScheduled` |
| `ledgers/stop_marks_masked_source_silent` | After a stop, a masked source that works is reported as not delivering, and cannot be unmasked | simulation/source_failure_race_test.cpp: `ReportNoSilenceOfLateMaskedSourceAfterStop` |
| `ledgers/trigger_fires_beyond_mask_of_down_source` | Triggers fire beyond the scheduled unmask of a readout that has long been down | simulation/source_failure_race_test.cpp: `HoldTriggerAtScheduledUnmaskOfDownReadout` |
| `outcomes/control_outage_masks_healthy_sources` | When a network outage of the control machines ends, healthy optional sources are masked for the whole backlog | simulation/path_failure_race_test.cpp: `KeepOptionalSourceThatReconnectsLast`, `KeepOptionalSourceThatIsCutOffWithRequiredSource`, `MaskOptionalSourceThatDoesNotReconnect` |
| `outcomes/mask_loses_types_of_earlier_events` | After the loss of the trigger's disk, the undecided events before a mask become incomplete | simulation/trigger_type_race_test.cpp: `RecoverTypesOfEventsBeforeMaskAfterDiskLoss` |
| `outcomes/slow_source_stalls_complete_events` | Behind a slow front end, complete events get no outcome for 40 s while the filters idle | simulation/backlog_race_test.cpp: `DecideDeliveredEventsFirstBehindSlowSource` |
| `prescales/bounded_mask_blocks_automatic_mask` | A masked source with a scheduled unmask prevents an automatic mask, and the run stalls | simulation/path_failure_race_test.cpp: `MaskOptionalSourceThatIsCutOffWithTemporarilyMaskedSource` |
| `probes/rejected_probe_discards_held_fragments` | A probe that a packet filter rejects discards the fragments that a readout holds | simulation/evidence_race_test.cpp: `KeepFragmentsOfPausedReadoutIfGeneratorLosesItsDisk`, `AnnounceLostTriggersOfGeneratorWhileReadoutHasNoPower` |
| `probes/undelivered_pause_hides_busy_time` | A pause that never reached the hardware absorbs its later busy time | simulation/dead_time_race_test.cpp: `KeepBusyTimeAfterUndeliveredPause` |
| `readers/busy_level_blamed_for_failed_source` | While a failed source holds the trigger, hardware with a busy level is charged with a sixth of the hold | simulation/dead_time_race_test.cpp: `ChargeFailedSourceWithinMarginOfBusyLevel` |
| `readers/busy_level_fires_test_bursts` | Hardware with only a busy level fires a burst for each test trigger | simulation/source_failure_race_test.cpp: `FireOnlyTestTriggersWhileSourceDeliversNothingValid` |
| `records/drained_filter_stalls_masked_source` | A drained filter that reaches a masked readout keeps the others waiting for it | simulation/source_failure_race_test.cpp: `DecideBacklogBeforeMaskIfOnlyDrainedFilterReachesTheReadout` |
| `records/scheduled_unmask_stalls_masked_source` | A mask with a scheduled unmask does not end the wait for an unreachable readout | simulation/source_failure_race_test.cpp: `DecideBacklogBeforeMaskWithScheduledUnmask` |
| `records/trigger_stall_hides_readout_dead_time` | After a stall of the trigger node, 2 s of a silent readout's dead time are charged to the trigger | simulation/source_failure_race_test.cpp: `ChargeHoldToReadoutAfterStallOfTrigger` |
| `reports/first_readout_blamed` | When no filter reaches any readout, all dead time goes to readout:0, with the advice to mask it | simulation/blame_race_test.cpp: `NameNoReadoutIfFiltersReachNone` |
| `reports/healthy_storage_blamed` | A storage node that the filters cannot reach has its dead time charged to the healthy one | simulation/blame_race_test.cpp: `NameStorageNodeThatFiltersDoNotReach` |
| `reports/pause_during_trigger_partition` | A pause that is committed while the trigger node is cut off is recorded as dead time | simulation/dead_time_race_test.cpp: `AgreeWithClientClockAndHardwareLog` |
| `reports/pull_counter_decreases` | A filter's restart makes cluster counters fall, which Prometheus turns into a spike | simulation/blame_race_test.cpp: `KeepPullTotalsWhenFiltersRestart` |
| `reports/stop_during_trigger_outage` | After a committed stop, the run gathers dead time and vetoes until the trigger node returns | simulation/dead_time_race_test.cpp: `AgreeWithClientClockAndHardwareLog` |
| `reports/vetoes_in_paused_time` | With trigger hardware, a pause during a trigger outage gives 0% dead time and 54% vetoes | simulation/dead_time_race_test.cpp: `AgreeWithClientClockAndHardwareLog` |
| `requests/path_fault_discards_down_source_backlog` | A path fault of 2 s at the manager discards the backlog that a down source's readout holds | simulation/path_failure_race_test.cpp: `PullHeldFragmentsOfDownSourceThatNoManagerHears` |
| `schedules/partial_partition_stalls_backlog_before_mask` | The backlog before a mask goes to filters that cannot reach the readout | simulation/source_failure_race_test.cpp: `BuildBacklogBeforeMaskOnTheOnlyFilterThatReachesTheReadout` |
| `schedules/short_mask_stalls_masked_source` | A mask that is shorter than `manager.source_timeout` ends no stall | simulation/source_failure_race_test.cpp: `DecideBacklogBeforeShortMask` |
| `sources/dead_readouts_never_down` | Dead readouts are never declared down if most filters died with them, and the run cannot stop | simulation/path_failure_race_test.cpp: `DeclareReadoutsDownIfMostFiltersHaveDiedWithThem`, `KeepReadoutsUpIfOnlyTheTriggerReachesThemAndMostFilters`, `KeepReadoutsUpIfAllAreCutOffWithMostFilters` |
| `sources/scheduled_mask_discards_slow_backlog` | A mask scheduled for event N discards a slow source's fragments of earlier events | simulation/path_failure_race_test.cpp: `AwaitBacklogOfSlowSourceBeforeItsScheduledMask` |
| `sources/scheduled_mask_keeps_automatic_mask` | A mask scheduled for a later event takes effect at once if the source is masked automatically | simulation/mask_schedule_race_test.cpp: `KeepMaskAutomaticThroughChangesOfSchedule` |
| `sources/unmask_of_slow_source_loses_fragments` | A slow source loses every event for seconds after its unmask | simulation/path_failure_race_test.cpp: `AwaitBacklogOfSlowSourceAfterItsUnmask` |
| `substitutes/busy_level_stalls_before_scheduled_unmask` | Hardware with a busy level stops for good before the scheduled unmask of a down readout | simulation/source_failure_race_test.cpp: `HandleFailedSourceIfBusyLevelStopsBeforeScheduledUnmask` |
| `substitutes/failover_makes_automatic_mask_permanent` | After a failover during a backlog, an automatic mask never ends | simulation/source_failure_race_test.cpp: `MaskOnceAlthoughNewManagerLacksTheTriggerStatus` |
| `substitutes/lost_trigger_wait_blames_readout_buffers` | While lost triggers wait for a down readout, `stall` blames the readout buffers | simulation/evidence_race_test.cpp: `ReportDownReadoutAsCauseWhileLostTriggersWait` |
| `supervision/frozen_filter_blames_standby` | `standby_cut_off` blames a healthy standby while one filter is frozen | simulation/blame_race_test.cpp: `NameStandbyOnlyIfItLacksNodeThatReports` |
| `timeline/late_start_counts_pause_as_dead_time` | A pause or a stop before a late START of the hardware is recorded as dead time | simulation/dead_time_race_test.cpp: `ClassifyDelayOfStartByCommands` |
| `timeline/overload_counts_missed_pause_as_dead_time` | Under overload, a pause that the trigger node hears late is dead time | simulation/dead_time_race_test.cpp: `CountMissedPauseInOverloadAsPaused` |
| `timeline/silent_hardware_at_resume_blames_trigger` | Hardware that does not answer a resume has its dead time charged to the trigger node | simulation/dead_time_race_test.cpp: `ChargeUnansweredResumeToHardware` |
| `timeline/stop_of_paused_hardware_is_dead_time` | The time after a stop is dead time if paused hardware has missed the resume | simulation/dead_time_race_test.cpp: `CountTimeAfterStopAsPausedIfResumeWasMissed`; simulation/trigger_race_test.cpp: `CountLateResumeOfHardwareAsDeadTime` |
| `votes/hardware_busy_charged_to_masked_readout` | Stuck hardware raises no alarm, and its dead time is charged to a masked readout (488a3baa) | simulation/source_failure_race_test.cpp: `ChargeStuckHardwareLongBeforeUnmaskOfUnreachableReadout` |

## Covered by a unit test

| Script | The bug | Test, under `tests/` |
|---|---|---|
| `analysis/allow_removed_files_hides_damaged_records` | `transfer --run N --allow-removed-files` exits with 0 although the run's records are destroyed | unit/audit/transfer_test.cpp: `excuse_damaged_records_of_a_pruned_run_with_no_option`, `allow_removed_records_only_for_a_retired_run` |
| `analysis/foreign_run_passes_as_transferred` | `transfer --run N` of a pruned run accepts run N of another cluster | unit/audit/transfer_test.cpp: `refuse_destination_of_another_cluster_for_a_pruned_run` |
| `analysis/old_empty_blocks_are_good_under_mask` | A destination of an earlier release lists masked blocks before the first event as good | unit/audit/transfer_test.cpp: `judge_an_empty_block_of_version_2_by_the_records_or_as_unknown` |
| `analysis/one_host_directory_hides_run` | `transfer --data` exits with 0 without a whole run, if two storage nodes have no directory there | unit/audit/transfer_test.cpp: `count_the_storage_nodes_that_have_no_directory` |
| `analysis/running_follower_prunes_behind_gap` | A running follower goes on pruning to a destination that lacks pruned blocks | unit/audit/transfer_test.cpp: `stop_pruning_when_another_process_prunes_a_block_that_the_destination_lacks` |
| `archives/early_pass_excuses_absent_blocks` | After an early pass, `--allow-removed-files` excuses blocks that a destination never had | unit/audit/transfer_test.cpp: `excuse_no_block_that_was_pruned_elsewhere_after_the_claim` |
| `archives/shared_receipt_disables_new_destination_check` | After one pruning pass to two destinations, `--prune` continues the run at the later one alone | unit/audit/transfer_test.cpp: `take_no_receipt_or_earlier_acceptance_for_the_pruned_blocks` |
| `clients/absent_latency_reads_as_zero` | The report gives a latency of 0 ms where there is no event | unit/audit/report_test.cpp: `give_no_latency_without_an_event` |
| `clients/second_subscriber_biases_sample` | A subscriber's sample lacks slow events while another subscriber asks for a higher rate | unit/audit/sample_buffer_test.cpp: `choose_samples_regardless_of_their_order_of_arrival` |
| `clients/summary_mislabels_latency_limit` | The text summary says "0 over 250 ms" when every event took over 400 ms | unit/audit/report_test.cpp: `name_the_latency_limit_of_the_run` |
| `completions/accepted_gap_hides_loss_elsewhere` | A gap that was accepted at a new backup excuses a later loss at the other destination | unit/audit/transfer_test.cpp: `take_no_accepted_gap_for_a_copy_of_the_block` |
| `connectors/iterator_stuck_at_lost_ledger_file` | With one lost ledger file, an iterator never ends, and withholds intact events before that file | unit/audit/reader_test.cpp: `report_lost_ledger_file_and_continue` |
| `crashes/audit_during_prune_reports_loss` | The audit of a settled run reports hundreds of lost copies while `transfer --follow --prune` runs | unit/audit/reader_test.cpp: `exempt_batches_that_are_pruned_during_the_audit`, `accept_a_prune_that_a_second_node_archives_during_the_audit` |
| `destinations/old_completion_hides_gap` | A `complete.json` of 96d4b4e hides a gap, which stops all retirements despite `--new-destination` | unit/audit/transfer_test.cpp: `find_a_gap_despite_the_completion_file_of_an_earlier_release` |
| `destinations/old_summary_hides_initial_mask` | With a run summary of 96d4b4e, masked blocks before the first event are listed as good | unit/audit/transfer_test.cpp: `find_an_initial_mask_despite_a_run_summary_of_version_2`; unit/storage/retention_test.cpp: `replace_summary_that_lacks_the_outages_before_the_first_event` |
| `disks/unmounted_disk_keeps_status_healthy` | A failed disk that is unmounted makes the status healthy, and the documented replacement loses events | unit/storage/disk_fault_test.cpp: `report_failure_and_write_nothing_while_the_label_is_absent`, `check_all_copies_when_a_failed_disk_returns` |
| `followers/absent_run_passes_as_removed` | `--run N --allow-removed-files` exits with 0 for a destination that never had a block of the run | unit/audit/transfer_test.cpp: `excuse_no_block_that_the_destination_never_had` |
| `followers/bad_read_deletes_staged_batch` | One wrong read at a start makes a storage node erase a committed batch in `staging/` | unit/storage/disk_fault_test.cpp: `restore_last_copy_from_staging_file_after_a_wrong_read`, `quarantine_no_staging_file_for_a_torn_write` |
| `followers/follower_with_stale_archive_writes_into_mount_point` | A follower that starts with an old archive writes into an empty mount point, and clears the backlog | unit/audit/transfer_test.cpp: `start_again_if_a_later_archive_shows_an_empty_mount_point` |
| `followers/incomplete_destination_exits_zero` | A transfer writes `incomplete.json`, and exits with 0 without an error | unit/audit/transfer_test.cpp: `write_a_block_again_that_disappears_during_the_transfer` |
| `followers/plain_pass_disables_new_destination_check` | After one plain pass, `--prune` continues a run at another destination without `--new-destination` | unit/audit/transfer_test.cpp: `continue_a_run_that_began_elsewhere_only_as_a_new_destination` |
| `followers/transfer_from_directory_trusts_stale_archive` | `transfer --data` on a stopped cluster trusts any archive, and exits with 0 without a whole run | unit/audit/transfer_test.cpp: `trust_no_directory_in_which_two_archives_are_absent` |
| `operations/damaged_first_block_hides_missing_files` | One flipped bit in `run.json` makes the audit and the retirement skip missing stream files | unit/audit/block_transfer_test.cpp: `audit_the_blocks_that_a_damaged_first_block_would_hide` |
| `operations/transfer_overwrites_blocks_after_restore` | After a restore from a backup, `talvik transfer` overwrites the only copies of pruned events | unit/audit/block_transfer_test.cpp: `change_no_file_of_another_history_of_the_run`, `keep_a_replaced_file_whose_contents_are_unknown` |
| `procedures/unprivileged_prune_to_volatile_overlay` | For the service user, an overlay on tmpfs passes as durable if only root can reach its upper directory (rest of 5.7) | unit/audit/mount_table_test.cpp: `follow_an_overlay_to_an_upper_directory_without_access` |
| `receipts/stale_ledger_excuses_missing_blocks` | A pass retires a run although a block that it has just pruned is at no destination | unit/audit/transfer_test.cpp: `excuse_no_gap_whose_receipt_is_later_than_the_ledger_snapshot` |
| `records/postponed_mask_unmasks_source` | A `ctl mask` command unmasks a source that is masked without an end | unit/manager/mask_schedule_test.cpp: `postpone_no_begun_mask_whose_unmask_was_cancelled` |
| `records/repeated_schedule_keeps_automatic_mask` | Repeating a scheduled mask makes an automatic mask permanent | unit/manager/mask_schedule_test.cpp: `keep_mask_automatic_if_its_schedule_is_repeated` |
| `requests/brief_read_errors_fill_disk` | Read errors for 4 s make the scrub store intact files twice, until the disk is full | unit/storage/disk_fault_test.cpp: `quarantine_nothing_while_the_whole_disk_is_unreadable`, `remove_intact_quarantined_file_once_its_batches_are_published` |
| `requests/unreadable_ledger_at_start_is_lost` | Read errors for 5 s at a storage node's start quarantine its whole intact ledger for good | unit/storage/disk_fault_test.cpp: `restore_last_copy_of_ledger_that_reads_again` |
| `results/audit_during_retirement_reports_loss` | An audit reports a damaged trigger record while the run is being retired | unit/audit/changing_cluster_test.cpp: `report_no_damage_of_a_run_that_is_retired_meanwhile`, `refuse_a_requested_run_that_is_retired_meanwhile` |
| `results/masked_empty_blocks_are_good` | Empty blocks are good although a needed source is masked, and the rate is too low | unit/audit/transfer_test.cpp: `judge_an_empty_block_by_the_last_one_with_events` |
| `results/moved_open_run_hides_all_good_blocks` | Moving the pruned blocks of a run in progress to tape breaks `good-blocks` of all runs | unit/audit/transfer_test.cpp: `list_no_good_block_of_an_open_run_whose_files_have_all_left` |
| `results/open_run_lists_unread_blocks` | A reader of an open run lists good blocks whose events it silently omits | unit/audit/changing_cluster_test.cpp: `read_every_event_of_the_listed_blocks_of_an_open_run` |
| `results/reader_skips_returned_node` | A reader with `--config` still fails when storage nodes are absent one after the other | unit/audit/changing_cluster_test.cpp: `ask_a_node_again_before_a_ledger_file_counts_as_lost` |
| `results/retirement_marks_trigger_records_lost` | A reader that is open during a retirement says that every trigger record was lost | unit/audit/changing_cluster_test.cpp: `give_no_outcome_rows_without_times_after_a_retirement` |
| `retirement/retirement_keeps_placeholder` | Retirement keeps a placeholder at the destination, and deletes the only trigger times (rest of 5.5) | unit/audit/transfer_test.cpp: `prefer_an_original_trigger_file_to_a_placeholder` |
| `stamps/health_poll_repeats_start` | The example trigger plug-in can repeat START all run, so a power loss restarts the hardware | unit/trigger/udp_trigger_test.cpp: `RepeatNoStartAfterHealthPollReadsAcknowledgement` |
| `volumes/restart_fills_reserved_space` | A storage node that restarts below its reserve fills the disk with a temporary ledger file, and archives nothing | unit/storage/storage_node_test.cpp: `archive_after_restart_without_space_for_second_ledger_file` |

## About a guess that was deleted

| Script | The bug | Test, under `tests/` |
|---|---|---|
| `analysis/retired_filters_restore_old_menu` | Retired filters that still run form a majority, and a stale manager reverts an edited selection | cluster/test_menu_agreement.py: `test_keep_menu_if_all_nodes_restart_with_a_stale_file`; unit/manager/menu_controller_test.cpp: `keep_menu_and_prescales_under_a_manager_with_another_file`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `automasks/stale_standby_drops_prescale` | A stale standby replaces the menu after the filters alone have got another plug-in directory | cluster/test_menu_agreement.py: `test_keep_menu_if_all_nodes_restart_with_a_stale_file`; unit/manager/menu_controller_test.cpp: `keep_menu_and_prescales_under_a_manager_with_another_file`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `connectors/prescale_lost_after_edited_restart` | A confirmed `ctl prescale` is not inherited if `[selection]` was edited earlier in the same run | unit/manager/menu_controller_test.cpp: `inherit_prescale_that_follows_an_apply_but_not_a_configure`, `inherit_prescale_that_a_manager_with_a_stale_file_has_set`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `counters/restart_in_dispute_omits_events` | A restart of the trigger node during a dispute leaves fired events without an outcome | simulation/evidence_race_test.cpp: `MarkDisputedCountAfterRestart`. Rule: fragments that disagree create no event, and the count is marked |
| `deletion/edit_during_upgrade_is_ignored` | An edit of the plug-in's directory during the upgrade is ignored | unit/manager/menu_controller_test.cpp: `notice_an_edit_of_the_directory_during_an_upgrade`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `deletion/edited_directory_keeps_prescale` | An edit of the plug-in's directory does not replace the prescale of an earlier command | unit/manager/menu_controller_test.cpp: `apply_an_edit_and_its_reversal`; cluster/test_menu_agreement.py: `test_keep_menu_if_all_nodes_restart_with_a_stale_file`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `deletion/returning_filters_drop_configured_menu` | REGRESSION: filters that return after `ctl configure` make the next run drop the confirmed menu | cluster/test_menu_agreement.py: `test_ignore_library_in_the_cluster_file_of_a_filter`; unit/manager/menu_controller_test.cpp: `keep_menu_and_prescales_under_a_manager_with_another_file`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `edits/alternating_missing_mounts_fork_ledger` | One missing mount at each of two starts loses a committed command and forks the ledger | cluster/test_etcd_disks.py: `test_wait_for_unmounted_log`; cluster/test_disks.py: `test_write_nothing_into_an_empty_directory`, `test_count_empty_directories_as_absent_at_a_cold_start`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `edits/damaged_mounts_key_blocks_cold_start` | A flipped bit in the name of the key `mounts/N` makes a whole log unreadable | cluster/test_etcd_disks.py: `test_wait_while_replaced_disks_cover_the_log`. Rule: etcd has no keys for mounts. The test damages the table of disks |
| `edits/rolling_second_edit_keeps_prescale` | A prescale survives a later edit of the plug-in's directory if the filters restart one at a time | unit/manager/menu_controller_test.cpp: `apply_an_edit_and_its_reversal`; cluster/test_menu_agreement.py: `test_keep_menu_if_all_nodes_restart_with_a_stale_file`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `generations/new_disk_after_interrupted_cold_start` | After an interrupted cold start, a new disk lets the old log on a returned mount win | cluster/test_etcd_disks.py: `test_wait_for_unmounted_log`, `test_wait_while_replaced_disks_cover_the_log`; unit/etcd/cold_start_model_test.cpp: `lose_no_commit_of_an_unmounted_disk_and_wait_only_for_a_doubtful_one`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `generations/power_loss_counts_earlier_records_twice` | After a power loss, misnumbered fragments of recorded triggers add events if the last trigger has no fragment | simulation/power_loss_race_test.cpp: `DecideRecordedTriggersAndMarkTheCount`. Rule: fragments that disagree create no event, and the count is marked |
| `generations/restart_after_power_loss_counts_records_twice` | A trigger node that restarts after a power loss counts recorded triggers again | simulation/power_loss_race_test.cpp: `DecideRecordedTriggersAndMarkTheCount`. Rule: fragments that disagree create no event, and the count is marked |
| `generations/second_interrupted_cold_start_forks_ledger` | A second interrupted cold start hides the generation that the old disks lack | cluster/test_etcd_disks.py: `test_wait_for_unmounted_log`, `test_wait_while_replaced_disks_cover_the_log`; unit/etcd/cold_start_model_test.cpp: `lose_no_commit_of_an_unmounted_disk_and_wait_only_for_a_doubtful_one`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `generations/unmount_under_supervisors_revives_old_log` | A running supervisor starts etcd in the mount point of its recorded volume | cluster/test_etcd_disks.py: `test_keep_the_open_disk_when_another_is_mounted`; cluster/test_disks.py: `test_write_nothing_into_an_empty_directory`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `identity/edit_ignored_with_host_directories` | REGRESSION: an edit of `[selection]` is ignored if hosts keep the same cluster file in different directories | unit/manager/menu_controller_test.cpp: `apply_an_edit_and_its_reversal`; cluster/test_menu_agreement.py: `test_keep_menu_if_all_nodes_restart_with_a_stale_file`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `identity/relative_plugin_keeps_old_release` | A restart keeps the old release if a relative `selection.plugin` goes through a symbolic link | cluster/test_selection_dependencies.py: `test_run_the_release_of_the_latest_configure_or_edit`, `test_exclude_filter_with_another_dependency_until_it_is_applied`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `ledgers/trigger_writes_into_empty_mount_point` | The trigger writes its record into the empty mount point of its disk, and loses blocks when the disk returns | cluster/test_disks.py: `test_keep_the_open_disk_when_another_is_mounted`, `test_write_nothing_into_an_empty_directory`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `lineages/jump_of_one_counter_omits_trigger` | A jump by 1 of one of two counters before a power loss omits a fired trigger | cluster/test_raw_tail.py: `test_mark_count_and_save_further_fragments_after_power_loss`. Rule: fragments that disagree create no event, and the count is marked |
| `lineages/recorded_jump_adds_event` | A counter lead of 1 that the records show adds an event after a power loss | cluster/test_raw_tail.py: `test_mark_count_and_save_further_fragments_after_power_loss`. Rule: fragments that disagree create no event, and the count is marked |
| `mounts/copier_writes_to_foreign_disk` | A running storage node still writes trigger files to another cluster's disk | cluster/test_disks.py: `test_keep_the_open_disk_when_another_is_mounted`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `prescales/repeated_edit_keeps_prescale` | An edit that was reverted and is made again inherits a prescale that came before it | unit/manager/menu_controller_test.cpp: `apply_an_edit_and_its_reversal`; cluster/test_menu_agreement.py: `test_keep_menu_if_all_nodes_restart_with_a_stale_file`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `prescales/second_edit_keeps_prescale` | A prescale survives a later edit of the plug-in's directory if another manager becomes active | unit/manager/menu_controller_test.cpp: `apply_an_edit_and_its_reversal`; cluster/test_menu_agreement.py: `test_keep_menu_if_all_nodes_restart_with_a_stale_file`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `records/etcd_supervisor_writes_to_foreign_disk` | A running etcd supervisor writes its log to another cluster's disk, which blocks that cluster's start | cluster/test_etcd_disks.py: `test_keep_the_open_disk_when_another_is_mounted`; cluster/test_disks.py: `test_write_nothing_into_an_empty_directory`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `remounts/interrupted_cold_start_forks_ledger` | A member that dies during a cold start keeps old mounts, and its old log wins | cluster/test_etcd_disks.py: `test_wait_for_unmounted_log`, `test_wait_while_replaced_disks_cover_the_log`; unit/etcd/cold_start_model_test.cpp: `lose_no_commit_of_an_unmounted_disk_and_wait_only_for_a_doubtful_one`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `remounts/mount_under_running_member_forks_ledger` | A disk that is mounted under a running etcd supervisor covers its log unnoticed | cluster/test_etcd_disks.py: `test_keep_the_open_disk_when_another_is_mounted`; cluster/test_disks.py: `test_write_nothing_into_an_empty_directory`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `remounts/restored_log_forgets_mounts` | After `restore-log`, a member without its mount gets no record, and an old log wins | cluster/test_etcd_disks.py: `test_wait_for_unmounted_log`; cluster/test_disks.py: `test_write_nothing_into_an_empty_directory`, `test_count_empty_directories_as_absent_at_a_cold_start`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `requests/mounted_foreign_disk_is_overwritten` | A running storage node takes another cluster's disk for its own, and overwrites its ledger | cluster/test_disks.py: `test_keep_the_open_disk_when_another_is_mounted`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `retirement/late_mount_hides_copies` | A disk that is mounted after its node has started hides copies, and the status stays healthy | cluster/test_disks.py: `test_keep_the_open_disk_when_another_is_mounted`, `test_write_nothing_into_an_empty_directory`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `retirement/remount_during_run` | After an unmount and remount, a settled node lacks trigger files | cluster/test_disks.py: `test_keep_the_open_disk_when_another_is_mounted`; cluster/test_transfer_evidence.py: `test_copy_the_trigger_files_of_the_time_when_a_disk_was_unmounted`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `runbooks/missing_mounts_accept_old_log` | Two hosts that start before their mounts let an old log fork the ledger | cluster/test_etcd_disks.py: `test_wait_for_unmounted_log`; cluster/test_disks.py: `test_write_nothing_into_an_empty_directory`, `test_count_empty_directories_as_absent_at_a_cold_start`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `runbooks/unlisted_mounts_accept_old_log` | Two etcd hosts that start before unlisted mounts let an old log fork the ledger | cluster/test_etcd_disks.py: `test_wait_for_unmounted_log`; cluster/test_disks.py: `test_write_nothing_into_an_empty_directory`, `test_count_empty_directories_as_absent_at_a_cold_start`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `seeding/damaged_log_after_interrupted_cold_start` | After an interrupted cold start, an old log wins if the other voter's log is damaged | cluster/test_etcd_disks.py: `test_wait_for_unmounted_log`, `test_wait_while_replaced_disks_cover_the_log`; unit/etcd/cold_start_model_test.cpp: `lose_no_commit_of_an_unmounted_disk_and_wait_only_for_a_doubtful_one`. Rule: a node uses only a formatted directory, and keeps the one that it has opened |
| `selections/failover_drops_configured_menu` | A failover drops a configured menu if hosts keep the cluster file in different directories | cluster/test_menu_agreement.py: `test_ignore_library_in_the_cluster_file_of_a_filter`; unit/manager/menu_controller_test.cpp: `keep_menu_and_prescales_under_a_manager_with_another_file`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `selections/reverted_edit_revives_configured_menu` | Reverting an edit of `[selection]` brings back an earlier `configure` menu | unit/manager/menu_controller_test.cpp: `apply_an_edit_and_its_reversal`; cluster/test_menu_agreement.py: `test_keep_menu_if_all_nodes_restart_with_a_stale_file`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `selections/stale_filter_hides_rollback` | One filter that missed an upgrade makes a later rollback of the plug-in's directory ineffective (4.2 again) | unit/manager/menu_controller_test.cpp: `apply_an_edit_and_its_reversal`; cluster/test_menu_agreement.py: `test_keep_menu_if_all_nodes_restart_with_a_stale_file`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `stamps/lagging_counters_omit_fired_triggers` | Lagging front-end counters before a power loss leave fired triggers without an outcome | simulation/power_loss_race_test.cpp: `DecideRecordedTriggersAndMarkTheCount`. Rule: fragments that disagree create no event, and the count is marked |
| `stamps/lost_last_record_counts_counter_jump` | A counter jump before a power loss still adds events if the last record is lost | simulation/power_loss_race_test.cpp: `DecideRecordedTriggersAndMarkTheCount`. Rule: fragments that disagree create no event, and the count is marked |
| `stamps/stale_stamps_omit_fired_triggers` | Stale fragment stamps before a power loss leave fired triggers without an outcome | simulation/power_loss_race_test.cpp: `DecideRecordedTriggersAndMarkTheCount`. Rule: fragments that disagree create no event, and the count is marked |
| `timeline/prescale_adopts_stale_cluster_file` | `ctl prescale` commits the menu of a stale host while the other filters restart | cluster/test_menu_agreement.py: `test_keep_menu_if_all_nodes_restart_with_a_stale_file`; unit/manager/menu_controller_test.cpp: `keep_menu_and_prescales_under_a_manager_with_another_file`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `timeline/second_edit_misses_filter_without_baseline` | A second edit of the plug-in directory is ignored, because the filter that restarted last has no baseline | unit/manager/menu_controller_test.cpp: `apply_an_edit_and_its_reversal`; cluster/test_menu_agreement.py: `test_keep_menu_if_all_nodes_restart_with_a_stale_file`. Rule: only a command changes the menu, and `start` refuses an edit that is not applied |
| `votes/misnumbered_reference_adds_events` | One misnumbered trigger before a power loss adds thousands of events (77b1e643) | unit/trigger/fragment_agreement_test.cpp: `NeverCountMoreTriggersThanFired`, `EndAtLastTriggerOnWhichAllSourcesAgree`. Rule: fragments that disagree create no event, and the count is marked |
| `votes/one_misnumbered_fragment_omits_trigger` | One misnumbered fragment of one readout before a power loss omits a fired trigger (77b1e643) | unit/trigger/fragment_agreement_test.cpp: `NeverCountMoreTriggersThanFired`, `EndAtLastTriggerOnWhichAllSourcesAgree`. Rule: fragments that disagree create no event, and the count is marked |
| `witnesses/power_loss_drops_events_without_majority` | After a power loss, events whose fragments all readouts hold get no outcome if half of the front ends missed a trigger | simulation/evidence_race_test.cpp: `EndAtMissedTriggerAfterPowerLoss`. Rule: fragments that disagree create no event, and the count is marked |
| `witnesses/stop_omits_events_with_late_fragments` | A stop ends the run below a correct hardware count, and fired events get no outcome | simulation/evidence_race_test.cpp: `MarkCountWithoutRecordsAndFragmentsAtStop`. Rule: fragments that disagree create no event, and the count is marked |
