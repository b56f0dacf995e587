# Builds talvik_simulate_<name> from `objects`. A copy of src/<source> with `replacement` instead of
# `original` takes precedence over the library's object file.
function(talvik_add_planted_executable name objects source original replacement)
  set(input ${PROJECT_SOURCE_DIR}/src/${source})
  add_custom_command(OUTPUT ${name}.cpp
    COMMAND ${CMAKE_COMMAND} -DINPUT=${input} -DOUTPUT=${name}.cpp "-DORIGINAL=${original}"
      "-DREPLACEMENT=${replacement}" -P ${CMAKE_CURRENT_SOURCE_DIR}/replace_text.cmake
    DEPENDS ${input} replace_text.cmake
    VERBATIM)
  add_executable(talvik_simulate_${name} EXCLUDE_FROM_ALL ${name}.cpp)
  target_link_libraries(talvik_simulate_${name} PRIVATE ${objects} talvik_simulation)
  add_dependencies(talvik_planted_bugs talvik_simulate_${name})
endfunction()

# The test passes if some random seed fails with a message that matches `expected`.
function(talvik_plant_bug name source original replacement expected)
  talvik_add_planted_executable(${name} talvik_simulation_main ${source} "${original}" "${replacement}")
  add_test(NAME planted_${name} COMMAND talvik_simulate_${name} --count 2000 --max-failures 5)
  set_tests_properties(planted_${name} PROPERTIES
    FIXTURES_REQUIRED planted_bugs PASS_REGULAR_EXPRESSION "seed=[0-9]+ (${expected}):")
endfunction()

# The test passes if the directed test `race` fails with a message that matches `expected`.
function(talvik_plant_race_bug name source original replacement race expected)
  talvik_add_planted_executable(${name} talvik_simulation_test_objects ${source}
    "${original}" "${replacement}")
  add_test(NAME planted_${name} COMMAND talvik_simulate_${name} --gtest_filter=*.${race}/*)
  set_tests_properties(planted_${name} PROPERTIES
    FIXTURES_REQUIRED planted_bugs PASS_REGULAR_EXPRESSION "(${expected}):")
endfunction()

add_custom_target(talvik_planted_bugs)
add_test(NAME build_planted_bugs
  COMMAND ${CMAKE_COMMAND} --build ${PROJECT_BINARY_DIR} --target talvik_planted_bugs)
set_tests_properties(build_planted_bugs PROPERTIES FIXTURES_SETUP planted_bugs RUN_SERIAL ON)

# The manager announces as decided what it has only assigned.
talvik_plant_bug(early_release roles/manager/active_manager.cpp
  "ledger_.get_release_state()"
  "ReleaseState{std::max(ledger_.decided_below, scheduler_.get_next_event())}"
  "release before commit")
# A storage node acknowledges a batch on arrival, so that only the other copy may be synced.
talvik_plant_bug(one_copy roles/storage/intake/staging_area.cpp
  "if (batch.synced) return arrival.acknowledge(true, now)"
  "if (batch.synced || context_.index == 0) return arrival.acknowledge(true, now)"
  "one copy")
# A manager that finds a later epoch in the log writes over it.
talvik_plant_bug(no_epoch_check roles/manager/leadership/log_replica.cpp
  "if (*head != write.next) return set_active(false, now)"
  "if (*head != write.next) return active_ ? (write.expected = *head, write_ = write, void()) : void()"
  "wrong epoch|fork")
# A storage node keeps, and then publishes, every batch of a decided block.
talvik_plant_bug(published_loser roles/storage/intake/staging_area.cpp
  "if (!may_be_placed(current)) erase_batch(current)"
  "if (!may_be_placed(current)) segment.unplaced_keys.erase(current)"
  "published loser")
# The manager commits an outcome that cites an earlier incarnation of a storage node.
talvik_plant_bug(no_incarnation_check roles/manager/scheduling/outcome_queue.cpp
  " || node.incarnation != report.storage_incarnations[copy]" ""
  "one copy")
# The trigger sends triggers that its record would lose with the power.
talvik_plant_bug(unsynced_trigger roles/trigger/record/recorder.cpp
  "file->sync()" "void()"
  "reused number|unbalanced")
# A restarted trigger is granted the events after the last committed luminosity block again.
talvik_plant_bug(ignored_reservation roles/manager/run_control/trigger_reservations.cpp
  "return std::max(ledger.reservation.issued_end,"
  "return std::max(ledger.luminosity.end_event,"
  "reused number|unbalanced")
# The live time of a luminosity block commits only when the block ends.
talvik_plant_race_bug(lost_live_time roles/trigger/record/synced_record.cpp
  "status.progress.push_back(blocks_.open)"
  "status.progress.emplace_back(blocks_.open).interval.dead_times = {{kTriggerId, get_open_block().end_time - get_open_block().start_time}}"
  KeepLiveTimeAndBoundariesOnEmptyDisk "wrong dead time")
# The manager names the luminosity block of a prescale change from the trigger's last status.
talvik_plant_race_bug(stale_prescale_block roles/manager/menus/prescale_scheduler.cpp
  "trigger_.totals.end_time < *run_time" "false"
  CommitPrescalesBeforeTheirBlockWhileTriggerIsStalled "wrong boundary")
# A restarted trigger continues the record of a disk that was replaced.
talvik_plant_race_bug(ignored_checksum roles/trigger/record/record_recovery.cpp
  "chunk.previous_checksum == checksum" "true"
  IgnoreReplacedStampsInOpenBlockOfReturnedDisk "wrong time|unjustified loss")
# The trigger reads the hardware's final count without waiting for the acknowledgement of STOP.
talvik_plant_race_bug(unacknowledged_stop roles/trigger/device/hardware_driver.cpp
  "if (!read_device(conditions, was_enabled, now))"
  "if (!read_device(conditions, was_enabled, now) || (is_stopping_ && (finish_run(), false)))"
  CountTriggersThatFireWhileStopIsInFlight "unbalanced|no outcome")
# Likewise for the HOLD of a resync.
talvik_plant_race_bug(unacknowledged_hold roles/trigger/device/device_driver.cpp
  "if (result != TALVIK_OK) return result"
  "if (result != TALVIK_OK) return final_count_ = get_next_event(), result"
  ResetNoCounterBeforeHoldIsAcknowledged "counter reset")
# All trigger processes of a run have the same fencing token.
talvik_plant_race_bug(shared_fencing_token ledger/ledger_state.cpp
  "++trigger.fencing_token" "void()"
  RefuseLateWritesOfReplacedProcess "unfenced write")
# The hardware gets credit although a readout has not answered.
talvik_plant_race_bug(unanswered_credit roles/trigger/broadcaster.cpp
  "if (link.down || link.is_masked" "if (!link.limit || link.down || link.is_masked"
  GrantNoCreditBeforeEveryReadoutHasStarted "early credit|unjustified loss")
# An outcome commits before the record of its trigger is durable.
talvik_plant_race_bug(unrecorded_outcome roles/manager/active_manager.cpp
  "get_durable_end(ledger_, trigger_.status)" "UINT64_MAX"
  CommitNoOutcomeBeforeItsRecordIsDurable "unrecorded outcome|unreserved [a-z]+")
# The trigger does not declare the damage that it finds repaired.
talvik_plant_race_bug(undeclared_loss roles/trigger/record/synced_record.cpp
  "if (chunk.time_offsets.empty() &&" "if (false &&"
  DeclareDamageAfterSecondKill "undeclared loss")
# Without a trigger's record, the filter compares no stamps.
talvik_plant_race_bug(no_majority_stamp roles/filter/block_builder.cpp
  "if (first_stamp != header.trigger_time_ns &&" "if (false &&"
  ExcludeMinorityStampOfEventWithoutRecord "mixed fragments")
# After a power loss of the hardware, the run ends at the last count.
talvik_plant_race_bug(unproven_events roles/trigger/device/evidence_collector.cpp
  "find_agreed_end(answers, counted, max_stamp_ns)" "find_agreed_end({}, counted, max_stamp_ns)"
  DecideEveryFiredEventAfterPowerLoss "unbalanced")
# A run stops before the readouts have saved the fragments beyond its count.
talvik_plant_race_bug(unsaved_tail roles/manager/sources/raw_batch_recorder.cpp
  "saved_run == ledger_.run" "saved_run <= ledger_.run"
  SaveTailAcrossFailover "lost tail")
# START is repeated although the readouts hold fragments of the run.
talvik_plant_race_bug(repeated_start roles/trigger/device/hardware_driver.cpp
  "if (!may_send_start(now))" "if (!may_send_start(now) && false)"
  ReuseNoNumberAfterPowerLossBeforeFirstCount "reused number")
# A count is accepted without records and fragments.
talvik_plant_race_bug(unsupported_count roles/trigger/device/reading_checker.cpp
  "if (count <= supported_end)" "if (count <= supported_end || true)"
  InventNoEventForJumpDuringRestart "unbalanced")
# The corrections of the counters die with the trigger process.
talvik_plant_race_bug(lost_corrections roles/trigger/record/synced_record.cpp
  "if (!chunk.replaces_damage)" "if (false)"
  KeepClockStepAsDeadTimeAcrossRestart "wrong dead time")
# A restarted trigger does not ask the readouts for the triggers that it has lost.
talvik_plant_race_bug(lost_announcements roles/trigger/record/announcement_recovery.cpp
  "span.times.empty() && !released.contains(span.events)" "false"
  AnnounceCommittedTriggersOfGeneratorOnEmptyDisk "lost stamp")
# The manager releases the events that lie between decided ones.
talvik_plant_bug(released_hole ledger/event_intervals.cpp
  "released.undecided.push_back({released.below, decided.first})" "void()"
  "release before commit")
# The manager commits a verdict whatever menu it cites.
talvik_plant_race_bug(unchecked_menu roles/manager/scheduling/outcome_queue.cpp
  "menus_.has_menu(events, menu_id)" "menu_id != 0"
  RefuseVerdictsAssignedBeforeLateChange "wrong verdict")
# A prescale change starts after the first event of its luminosity block.
talvik_plant_race_bug(late_prescales roles/manager/menus/menu_schedule.cpp
  "{*event, ledger_" "{*event + 1, ledger_"
  HedgeOldEventsWithOldMenuAfterBoundary "wrong boundary")
# A stored batch wins if its last event is undecided, whatever happened to the others.
talvik_plant_race_bug(partly_decided_batch roles/manager/scheduling/scheduler.cpp
  "is_first &= " "is_first = "
  CommitFirstVerdictOfOverlappingReports "second outcome")
# A filter takes a released fragment for a lost one.
talvik_plant_race_bug(released_as_missing roles/filter/block_builder.cpp
  "== kFragmentReleased" "== UINT16_MAX"
  BuildHedgeOfPartlyReleasedBlock "missing source")
# A new manager takes every event after the first undecided one for undecided.
talvik_plant_race_bug(lost_holes roles/manager/scheduling/event_table.cpp
  "ledger_.find_undecided(event).first != event" "event < ledger_.decided_below"
  AdoptEventsAroundHolesAfterFailover "second outcome|no progress")
# A readout keeps an exception until the release state has none.
talvik_plant_race_bug(pinned_exception roles/readout/released_events.cpp
  "rest.first < kept.first" "rest.first < kept.first && state.undecided.empty()"
  ReleaseHolesAfterLostStatus "no progress")
# A storage node deletes a segment as soon as its first batch is pruned.
talvik_plant_bug(early_deletion roles/storage/disk/space_manager.cpp
  "segment->highest_event < pruned_end" "segment->lowest_event < pruned_end"
  "dropped copy")
# A storage node publishes a batch, from a filter or a repair, after the ledger has pruned it.
talvik_plant_bug(publication_after_pruning roles/storage/intake/staging_area.cpp
  "const bool is_pruned = context_.get_pruning_ledger().is_pruned(key)"
  "const bool is_pruned = context_.get_pruning_ledger().is_pruned(key.run)"
  "surplus copy")
# A readout moves the index entry of a slow fragment, but only the header of the fragment.
talvik_plant_race_bug(unmoved_fragment roles/readout/chunk_pool.cpp
  "fragment.data(), fragment.size())" "fragment.data(), sizeof(FragmentHeader))"
  KeepMovedFragmentOfSlowEventIntact "release before commit|unjustified loss")
# A restarted readout ignores its buffer.
talvik_plant_race_bug(ignored_buffer roles/readout/buffer_recovery.cpp
  "header_.layout != layout_" "true"
  ServeBacklogAfterKill "release before commit|unjustified loss")
# It serves the buffer of another run with the same number.
talvik_plant_race_bug(stale_buffer roles/readout/readout.cpp
  "is_new && !recovery_.has_run(query)" "false"
  ServeNothingFromStaleBuffer "mixed fragments")
# It serves a recovered fragment without a check.
talvik_plant_race_bug(unchecked_recovery roles/readout/fragment_buffer.cpp
  " || recovered_.is_damaged(event, fragment)" ""
  ServeNoDamagedFragment "unjustified loss")
# The first fragment with an event number keeps the true one out.
talvik_plant_race_bug(wild_fragment_wins roles/readout/fragment_buffer.cpp
  "&& store_conflicting_fragment(fragment)" "&& false"
  LoseNoEventToOutOfRangeEventNumber "unjustified loss")
# One wild fragment starts the gap timeout of the events before it.
talvik_plant_race_bug(wild_fragment_overtakes roles/readout/fragment_buffer.cpp
  "std::ranges::min(recent_events_)" "recent_events_.back()"
  LoseNoEventToOutOfRangeEventNumber "unjustified loss")
# A readout grants credit before its source has started the run.
talvik_plant_race_bug(early_credit roles/readout/readout.cpp
  "!has_query_ || !controller_.is_started()" "!has_query_"
  AwaitSlowStartAndIgnoreStaleFragments "unjustified loss|unjustified down")
# Only a later fragment starts the timeout of a missing one.
talvik_plant_race_bug(no_last_timeout roles/readout/fragment_timeouts.cpp
  "triggered_.expire_events(clock_)" "void()"
  EndRunWhoseLastFragmentIsDropped "no progress")
# The timeouts run while the readout holds its source back.
talvik_plant_race_bug(timeout_while_full roles/readout/fragment_timeouts.cpp
  "if (was_reading)" "if (was_reading || clock_time_)"
  StopTimeoutWhileSourceIsHeldBack "unjustified loss|unjustified down")
# A readout sends even the repetition of a bad fragment from memory that it may reuse.
talvik_plant_bug(repetition_by_reference roles/readout/request_server.cpp
  "message.needs_copy ?" "false ?"
  "unjustified loss")
# A filter forgets its verdicts once it has sent them.
talvik_plant_race_bug(lost_report roles/filter/report_sender.cpp
  "if (report.attempts.empty()) return" "return"
  RepeatUncommittedReportsToNewManager "lost report")
# The manager takes its own receive delay for the silence of its filters.
talvik_plant_race_bug(ignored_receive_delay roles/manager/scheduling/attempt_checks.cpp
  "now - receive_delay" "now - 0 * receive_delay"
  HedgeNothingAfterStallOfManager "needless hedge")
# The allowance for a backlog grows for as long as the backlog lasts.
talvik_plant_race_bug(cancelled_hedge roles/manager/receive_delay.cpp
  "backlog_ / 2" "backlog_ + median.value_or(0ns)"
  HedgeDeadFilterDuringLastingBacklog "cancelled hedge")
# A manager that hears none of its readouts counts their silence.
talvik_plant_race_bug(starved_timeout roles/manager/sources/source_contacts.cpp
  "> timeout && is_missed_by_filters(timeout, now)" "> timeout"
  DeclareNoHealthyReadoutDown "unjustified down")
# One failed path makes a required source down.
talvik_plant_bug(single_observer roles/manager/sources/source_monitor.cpp
  "if (group.policy.required) return false" "if (group.policy.required) return true"
  "unjustified down")
# The fragments of a slow source expire although it makes progress.
talvik_plant_race_bug(ignored_progress roles/readout/fragment_timeouts.cpp
  "if (clock >= progress_clock + timeout)" "if (true)"
  ThrottleTriggerForSlowSource "unjustified loss|unjustified down|release before commit")
# A reading is checked against the present limit instead of the highest one.
talvik_plant_race_bug(latest_limit roles/trigger/device/device_driver.cpp
  "std::max(highest_limit_, limit.value_or(0))" "limit.value_or(0)"
  AcceptTriggersFiredUnderLoweredLimit "false alarm")
# A restarted trigger knows only the limits that it has written itself.
talvik_plant_race_bug(lost_limit roles/trigger/device/reading_checker.cpp
  "is_limit_known_(!is_joining)" "is_limit_known_(is_joining || true)"
  AcceptTriggersFiredUnderLoweredLimit "false alarm")
# The trigger reports an overrun, but lets the hardware go on.
talvik_plant_race_bug(unheld_overrun roles/trigger/device/hardware_driver.cpp
  "state.is_resync_requested || !hold_reason_.empty()" "state.is_resync_requested"
  HoldTriggerAndDecideEveryEventAfterOverrun "unheld overrun")
# An unmask commits before the trigger has lowered its limit.
talvik_plant_race_bug(early_unmask roles/manager/sources/unmask_handshake.cpp
  "if (!ledger_.is_run_open() ||" "if (true ||"
  UnmaskWithinCreditOfSuspendedReadout "early unmask")
# A resync frees the fragments of the undecided events.
talvik_plant_race_bug(resync_frees_fragments roles/readout/fragment_buffer.cpp
  "move_to_raw_queue({event, UINT64_MAX}" "move_to_raw_queue({0 * event, UINT64_MAX}"
  KeepFragmentsOfUndecidedEventsThroughResync "release before commit|unjustified loss")
# A resync resets a front end that still has fragments to send.
talvik_plant_race_bug(early_reset roles/manager/sources/resync.cpp
  "if (awaited < *origin &&" "if (false &&"
  ResetNoFrontEndBeforeItHasDelivered "counter reset|unjustified loss")
# Events from before a resync that commit after it count as evidence for another one.
talvik_plant_race_bug(stale_resync_evidence roles/manager/sources/resync_monitor.cpp
  "ledger_.trigger.counter_origin" "ledger_.first_event"
  IgnoreOutcomesFromBeforeReset "unjustified resync")
# The manager requests a resync while another one is in progress.
talvik_plant_race_bug(overlapping_resync roles/manager/sources/source_recovery.cpp
  "ledger_.trigger.is_resync_requested ||" "false ||"
  ResyncOnceAcrossFailover "excess resync")
# Only the manager that found the desynchronized source knows why the trigger is held.
talvik_plant_race_bug(lost_hold roles/manager/sources/source_recovery.cpp
  "if (failure.is_held_until_resync()) failures" "if (false) failures"
  KeepHoldOfBrokenFrontEndAfterItsReadoutRestarts "wrong steps")
# A hold outlasts the stop of its run.
talvik_plant_race_bug(hold_after_stop ledger/ledger_state.cpp
  "failure.response == SourceFailure::kHold" "failure.response == SourceFailure::kNone"
  EndHoldWithRun "no progress")
# A source proves healthy during a pause, in which it delivers nothing.
talvik_plant_race_bug(unmask_in_pause roles/manager/sources/source_recovery.cpp
  "ledger_.state == RunState::kRunning" "true"
  MaskAndUnmaskAcrossFailoverAndPause "wrong steps")
# The limit of a group counts only the masks of the same step.
talvik_plant_race_bug(uncounted_masks roles/manager/sources/source_recovery.cpp
  "= ledger_.get_masked_sources(step.next_trigger)" "= {}"
  HoldTriggerBeyondMaskLimitOfGroup "unjustified mask")
# The manager ends a mask that an operator has taken over.
talvik_plant_race_bug(overridden_operator roles/manager/sources/mask_changes.cpp
  "takeovers.emplace_back(takeover)" "takeovers.emplace_back(changes.empty() ? failure : takeover)"
  KeepMaskOfOperator "unjustified unmask")
# A masked source counts as healthy whatever its stamps are.
talvik_plant_race_bug(unverified_unmask roles/readout/fragment_sampler.cpp
  "trigger->stamp == fragment.stamp" "true"
  UnmaskNoSourceThatStaysDesynchronized "wrong steps")
# A large event stops counting when it is decided, although a readout still holds it.
talvik_plant_race_bug(early_type_credit roles/trigger/trigger.cpp
  "broadcaster_.get_released_below()" "status.decided_below"
  LimitLargeTypeByReadoutThatHearsNoRelease "excess credit")
# A block of events spans two luminosity blocks.
talvik_plant_race_bug(mixed_luminosity_blocks roles/manager/menus/menu_schedule.cpp
  "get_luminosity_block(event) + 1" "get_luminosity_block(event) + 2"
  RecordConditionsOfEachFilterAcrossFailover "wrong conditions")
# The manager masks a failed source that physics needs.
talvik_plant_bug(masked_required_source roles/manager/sources/source_recovery.cpp
  "return !group.policy.required &&" "return"
  "unjustified mask")
# The trigger uses up the credit of a dead readout.
talvik_plant_bug(ignored_hold roles/trigger/trigger.cpp
  "return hold ? 0 : limit" "return limit"
  "late hold")

# An overtaken event gets the menu of the fresh ones.
talvik_plant_race_bug(newest_menu roles/manager/menus/menu_schedule.cpp
  "std::ranges::upper_bound(first_events, event)"
  "std::ranges::upper_bound(first_events, std::max(event, ledger_.get_decided_end()))"
  KeepOldPrescalesForOvertakenEvents "wrong verdict")
# An overtaken event gets the mask of the fresh ones.
talvik_plant_race_bug(newest_mask ledger/ledger_state.cpp
  "mask.events.first <= event &&" "mask.events.first <= std::max(event, get_decided_end()) &&"
  KeepOvertakenEventsCompleteUnderLaterMask "wrong mask")
# A luminosity block closes once a later event is decided.
talvik_plant_race_bug(overtaken_block roles/manager/run_control/trigger_reservations.cpp
  "end_event > ledger.decided_below" "end_event > ledger.get_decided_end()"
  CloseBlocksAndRunOnlyAfterOvertakenEvents "wrong luminosity block")
# The trigger keeps the record of every event after the oldest undecided one.
talvik_plant_race_bug(pinned_records roles/trigger/trigger.cpp
  "triggers_.release_overtaking_events(status.released)" "void()"
  FreeBuffersAndTriggerRecordsOfOvertakingEvents "pinned records")
# A manager accepts a receipt that leaves out blocks.
talvik_plant_bug(receipt_gap roles/manager/storage/retention_commands.cpp
  "receipt.first_block > pruned_count || " "" "unproven deletion")
# An operator's mask with a scheduled end does not count toward `max_masked`.
talvik_plant_race_bug(uncounted_mask roles/manager/sources/source_recovery.cpp
  "masked_sources = ledger_.get_masked_sources(step.next_trigger)"
  "masked_sources = list_due_unmasks(SourceMask::kOpen - 1).empty() ? ledger_.get_masked_sources(step.next_trigger) : IndexList{}"
  CountMaskWithDistantEndTowardMaxMasked "unjustified mask")
# The hardware's vetoes count as paused although the run is not.
talvik_plant_bug(paused_vetoes roles/trigger/accounting/pause_classifier.cpp
  "classify_first_chunk(pauses, cause)"
  "classify_first_chunk(pauses, cause), exclude_vetoes(waiting_.front(), is_software_ ? 0 : 1)"
  "wrong dead time")
# A builder reports the verdict of another filter's slot as its own.
talvik_plant_bug(wrong_slot_owner roles/filter/pool/slot_borrower.cpp
  "{filter, event.is_repeated}" "{std::min(filter, peers_.get_self()), event.is_repeated}"
  "wrong verdict|wrong conditions")
# A filter selects the event of another builder without a check of its checksums.
talvik_plant_bug(unchecked_guest roles/filter/pool/slot_lender.cpp
  "header->checksum != compute_fragment_checksum(*header)" "header->flags != 0" "mixed fragments")
# A manager calls an outcome a win although another attempt has been first.
talvik_plant_bug(losing_fill roles/manager/scheduling/scheduler.cpp
  "if (std::exchange(event.has_outcome, true)) continue"
  "if (std::exchange(event.has_outcome, true) && (wins_.add_candidate(filter, progress.attempt, number), true)) continue"
  "wrong fill|second fill")
# A planned restart does not wait for the other nodes of its role.
talvik_plant_race_bug(ignored_substitutes roles/manager/restarts/restart_coordinator.cpp
  "await_health(view, substitutes)" "await_health(view, {})"
  WaitUntilAnAbsentStorageNodeIsReplaced "early restart")
