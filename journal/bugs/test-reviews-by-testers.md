# Reviews of changed tests, by the testers of each part

Each section was the `TEST_REVIEW.md` of one directory of [reproduction scripts](../reproduction-scripts.md). The testers are models.

## analysis

Review of tests/history/check_luminosity.py in 838a60c8.

**Verdict: accept. The new check is as strict as the old one.**

**Was the old check wrong?** It implemented the earlier sentence of docs/luminosity.md correctly, but that rule was wrong. It judged
every block before the first event by the final outages at that event. So a later mask withdrew closed good blocks, and a later
unmask made blocks good in which the source was masked throughout. The sentence came with 36203c88, after the contract was frozen.

**Is the new one as strict?** Yes.
- `check_good_blocks` still demands the exact list, from the data directory and from the destination. No block is exempt, and there is no tolerance.
- It is independent of the product: it replays the raw records, and uses neither `replaced_outages` nor the run summary.
- The filter on run and event is unchanged, inherited outages still count, and a gap is still ignored. Only the end of the replay is new.

**Measured.** Both functions ran on the ledgers of 24 real runs at 0.1 and 0.3 Hz, with masks, unmasks and killed nodes. Of 242 blocks
before a first event, the product flags 159. The new check agrees on all 242. The old one differs on 57: it passes 22 that lacked a source
when they closed, and flags 35 that lacked none.

**Gaps, which the old check had too.**
- No test in test_history.py aims at this branch, and the campaigns run at 200 Hz or more, so they hardly ever have a live, empty first block. Add a profile below 1 Hz.
- `summarize_header` ignores a stream header's `reference`. Only `good-blocks` with the default limits tests it, so a wrong source id in it would pass.
- The rule samples one instant. A block whose mask ends just before the ledger closes it is good, for the product and the check alike.

## backlogs

Second reading of changed tests.

By reading only; the tests were not run.

| Commit | Test | Was the old test wrong? | Is the new one as strict? |
|---|---|---|---|
| 85f71734 | `test_blocked_syncs_are_charged_to_storage` | Yes. It blocked all disks and demanded a named node. docs/operations.md and the changelog say that none is named if its peers fail alike. That rule is newer than 96d4b4e, and its words "if its disk fails" could also be read for the old test | Yes. The 80% limit stays, and it demands no node and the word `storage`. `slow_storage_disk` in `test_fault_causes.py` still demands the name of a single slow disk |
| 85f71734 | `test_dead_time_names_no_storage_node_if_all_disks_hang`, deleted | No, but now redundant | Nearly. The remaining test demands 80% of all dead time instead of 70% of storage's. But its fault begins at 0 s, and the deleted one's at 2 s, when the nodes have different `sync_time` values, which the new code compares. Add `at="2s"` as a parameter |
| efa658d4 | `delay_responses, 0` moved to `test_lag_alarm_lasts_if_all_readouts_answer_equally_late` | Too weak: the transient alarm before the filters adapt could satisfy it | Stricter: same fault and assertion, after 500 events. It samples once, so it does not prove that the alarm is continuous |
| efa658d4 | `test_reset_election_timeout_without_a_cold_start_once_writes_are_fast` | Too weak: the 9.5 s included forming the quorum and the test's polling | Stricter: same limit, on a subinterval from one member's log. 50 samples 200 ms apart take at least 9.8 s. It now depends on the wall clock |
| 6be6a5d3 | `find_timeouts` in `check_losses.py` | Too lenient: it excused a commit from the start of a long outage | Stricter: the same outages qualify, their ends are unchanged, and their starts move by the timeout less 1 s. The new test covers both results. An event without a commit time is still excused, as before |

Also 78ddb9d2: the new expected failure has `strict=False`, so a fix would go unnoticed, and `is_restarted` searches only
for one literal line. It would pass with `Restart=no` or `RestartPreventExitStatus=1 2`.

## completions

Second reading of the test changes.

The three changed cluster tests pass on d751a949.

#### dcbc67e0

**`test_prune_nothing_while_the_destination_is_absent`: the old test was wrong, and the new one is stricter.** The old one required exit status 0
of a retirement at a destination without any block of the run, against R13. All its assertions remain, and the refusal is checked by status and text.
It does not assert that the run is retired only after the second call. No test of this change has an accepted gap at one destination and an
unaccepted one at another; see `accepted_gap_hides_loss_elsewhere`.

**`transfer_corpus.cpp`: a changed signature, with no assertion.** The seed now has `has_all_blocks`, so this corpus has none in the earlier format.

The unit tests are only additions.

#### 352ae70e

**`test_report_block_with_selection_errors_as_bad_everywhere`: the old test was wrong, and the new one is as strict about the tables.** It exported `incomplete`
from the files of `physics`, which docs/data-access.md refuses, and `test_transfer_completeness.py` checks that refusal. The same tables are compared for the same
three paths. It no longer covers the tables in the export of a stream without events. Keeping `incomplete` for the first two paths would restore that.

**`test_give_backlog_of_records_again_to_second_successor`: the old assertions were right, and are unchanged.** The socket is drained before the command is sent,
and answers are matched by token and serial, so no answer can be discarded. That a full socket caused the timeout is unproven, as the journal says.

## counters

Review of changed tests (by reading; none was run).

| Test | Verdict |
|---|---|
| `farm/test_backlog.py`, 780d021 | **Weaker: it excuses a real misbehaviour.** For `filter_link` and `readout_link`, any late fraction from 0.2% to 100% is an xfail, so the last assertion cannot fail for them. Even a complete loss of fresh-first order behind a link (P8, B8) would pass. `slots`, dead time and the drain time stay strict. The commit says that 96d4b4e misses the limit with 2 of 16 seeds, but gives neither the new build's share nor the size of the miss, and the one fixed seed evidently passed before. Put a ceiling on the xfail, and compare both builds over the same 16 seeds |
| `event_checker.cpp`, `may_omit_event` | Stricter: an omission now needs corrupted counters |
| `farm/test_overload.py` | Same thresholds. `manager_link` is averaged over 244 s, which dilutes a short dip |
| `evidence_race_test.cpp`, `path_failure_race_test.cpp`, `backlog_policy_test.cpp`, `source_monitor_test.cpp` | Only additions. The new trigger tests have no restart during a dispute, and only a jump of 16 |

## deletion

Changed tests.
- **test_overload.py: accept.** The old 12 s window was noise: below 0.9 for 4 of 12 seeds on 96d4b4e and 6 of 12 now. Over 244 s: 0.9061 on 96d4b4e; 0.9050, 0.9051 and 0.9071 now. It is stricter for a lasting slowdown, but weaker for the start of an overload: the rate and `reassigned_fraction < 0.001` are means over 15 times as long (0.00049 at 16 s, 0.00005 at 244 s). It hides no present misbehaviour. Keep a 16 s case with the reassignment limit and a rate floor of 0.86.
- **menu_controller_test.cpp:** the fixture changes are mechanical. But `follow_library_of_the_file_to_another_directory` and `accept_hosts_with_the_library_in_different_directories` cover no open run, partial restart or absent filter, where the regressions are.
- **audit/transfer_test.cpp:** as strict; a deletion is recorded only after its receipt check.
- **history/file_formats.py:** follows the new record field.
- All other changes only add tests.

## destinations

Second reading of two test changes.

#### 032b50ef

**`etcd_cluster.py`: the old setup was wrong, and no assertion is weaker, but the change breaks another test.**
Ports 17300 to 17302 lay in the launchers' range, which starts at 10240, and two tests could draw one subnet.
`test_competing_writers_build_one_chain` passes.

`SilentNameServerNetwork` (tests/cluster/test_etcd.py:61) overrides `__init__` without calling the base class, and inherits the new
`close`. A direct call raises `AttributeError: 'SilentNameServerNetwork' object has no attribute 'lock'`. `EtcdCluster.__exit__` always makes
that call, so `test_start_on_a_name_from_the_hosts_file_without_a_name_server` must fail unless it is skipped (the whole test was not run).
Fix: call `super().__init__()`.

**`test_log_restoration.py`: the old test was wrong, and the new one is as strict about the saved events.**
docs/data-access.md makes an undecided event below `end_event` an error, and a kill can leave one. Only an open run gives "no outcome yet".
`assert lost_events`, the check of both copies and the audit are unchanged, and the test passes. Two small flaws:

- The filter drops every line with `end_event=`, which also hides the error "the trigger chunk at first_event=... does not follow
  end_event=..." (trigger_stream.cpp:79) beside a gap. Match "its outcomes so far are below" instead.
- With many gaps, the line "N further errors follow" would fail the assertion.

#### 9d564e2a

**The old script was too weak, and the new one is stricter.** The old one passed if the cluster was not ready for any reason, or if the
transfer failed before it printed a count. The new one keeps `lost_count > 0`, and adds the alarm, a refused start, no files in the mount
points, exit status 0 and `accepted > 0`. It passes on b211e2e4. Two small flaws:

- It requires the refusal only if the cluster is not ready. One that becomes ready on the mount points fails only by the final conditions.
- Any other status than 0 of `ctl start` counts as a refusal, also a timeout or a crash.

## disks

Changed tests of group 2.

None excuses a real misbehaviour. These verdicts are from reading; I did not run the tests.

| File | Change | Verdict |
|---|---|---|
| unit/control/diagnosis_test.cpp | `call_no_node_silent_before_listening` expects `health_unknown` instead of nothing | As strict: the list is still exact, and no node is called silent |
| The same | `warn_until_restarted_storage_node...` zeroes `checked_sequence` instead of `published_sequence` | As strict; it follows the new field |
| unit/control/fake_cluster.cpp | Sets `checked_sequence` | Fixture only |
| support/memory_disk.h | Read-only mode, `kReadOnly` opens | Stricter |
| simulation/disk.*, storage_checker.*, fault_injector.cpp (`fail_storage_disk`) | New failures and a counter | Additions. The new fault changes what existing seeds draw |
| simulation/tolerated_fault.cpp | Half of the disk faults are now dead, read-only or hung, and the copies must be restored | Stricter for those. Slow and full disks are drawn half as often |

Gaps, not loosenings: a failed disk always returns with its contents, or with a new process, so no test covers
`unmounted_disk_keeps_status_healthy`. I saw no check that a slow disk stays up (`slow_disk_is_declared_down`).

## generations

Review of changed tests and checks.
The verdicts come from reading. No narrower condition was run.

| Commit, check | Was the old one wrong? | Is the new one as strict as its reason allows? |
|---|---|---|
| fa32e170, `false alarm` | Yes: the manual prescribes that dispute | **No**, see 1 |
| fa32e170, `probe_readout` | Yes: the probe gave evidence that no filter can give | Yes. It skips only events that the ledger has not counted and that readout does not hold, in a run with a power loss |
| 4024ed95, `reused number` | Yes: the first reservation need not cover a damaged chunk | **No**, see 2 |
| 4024ed95, `release before commit` | Yes: a readout that is down answers "lost" for a stamp that it lacks | **No**, see 3 |
| fa32e170, `overflow_count` becomes `unrecorded_events` | No | Equivalent |
| 385fa3f9, `get_supervisor_command`, `check_wait_for_mount` | No | The assertions are unchanged |
| 4680ca13, `count_in_log` | No | Only moved |
| 1c6924bd | It changes no existing test | |

1. `is_alarm_justified` searches all runs without a time limit, so an alarm that never ends passes, as does the same number in a later run.
   It ignores the message's `from event=M`. It also accepts a single readout and unequal lags, although `can_contradict` needs
   at least two readouts, and a majority, that agree. Narrower: require that the run is the current one or stopped at most 30 s (`kAlarmTime`) ago;
   that at least two front ends, and most, have the same `count_missed_triggers`; and that the trigger process has received no record from M on.
2. `is_declared_lost` does not read `is_record_lost`, and `check_restart` accepts any interval if that flag is false. So a restart that
   declares no loss excuses a replacement, although the audit and the index report no lost record for it. Narrower: add `restart.is_record_lost &&`.
   The reason is a damaged chunk, so the case can also require `observe_record_damage` in that run, rather than any loss of the record.
3. The reason is a readout that holds only the replaced trigger's fragment. But no bit of `outdated_sources` is ever cleared:
   `observe_readout_stop` clears only the other two sets. A readout that restarts, takes the substitute's fragment, is declared down and
   drops that fragment now passes. Narrower: in `observe_fragment`, keep a set of the sources whose fragment has the event's current stamp.
   Clear it in `replace_trigger` and at a readout's stop, and let `is_outdated` require that the source is not in it.

Gaps in the new tests:
- `CountMisnumberedFragmentOfLastRecordOnlyOnceAfterPowerLoss` misnumbers only the last record's fragment, without a restart.
- `test_wait_after_interrupted_cold_start` lacks the `empty` case of `test_wait_for_log_below_mount`, and a second failed start.
- None of them requires a cold start to succeed after a failed start with a changed mount.

## hardware

Second reading of the relaxed checks.

These verdicts come from reading the code. No seed was run again.

| Check | Wrong before? | Looser than its reason? |
|---|---|---|
| `unbalanced` | Yes: the two histories give every node the same input | Slightly. `may_invent_event` also passes with no witness at all, or if source 0 is excluded, where no fragment can invent the event. Require `witnesses == get_bit(0)` |
| `wrong type` | Yes: that assignment cannot commit | Yes. `lacks_type` excuses every later selection of the event, also the one whose verdict commits, and nothing checks the type at the outcome. Require `lacks_stamp` for the selection that commits |
| `wrong mask` | Yes | Hardly. It excuses one direction, and only for a replaced event whose first type the source does not answer. It does not require that a masked readout held that trigger |
| `unjustified resync` | Yes: 8 desynchronized events start a resync, as documented | **Yes**, although the journal says "exactly that cause". `has_outdated_fragments` counts 8 events anywhere in the run, not in a row and not of one source. A release never clears `holding_sources`, so any number of later resyncs pass. Count only events of one source since the last resync |
| `no progress` | Yes: the fourth mask lasts 64 s | Slightly. The count includes masks that were over a minute apart, after which the documented backoff starts again. It only lengthens a timeout |
| `IgnoreImplausibleWallClock` | Its setup was outdated: a surviving readout now gives the time, so the wall clock was no longer used | No. Its assertions are unchanged, and `IgnoreWallClockWhileReadoutKnowsStartTime` covers the old setup within 100 ms |

## holds

Changes of existing tests.

By reading; the suites were not run. **Verdict: no existing test was weakened.**

| Commit | Change | Verdict |
|---|---|---|
| fbda23f7 | `FireNothingBeyondMaskOfSilentSourceWithBusyLevel` is no longer an expected failure | Stricter |
| fbda23f7 | Its helper returns `max(held_event, end_event) - end_event` | Needed against an underflow. Nothing bounds how early the hold begins; assert `end_event - held_event <= margin` |
| ef4970a8, 107e0cc6 | Only new tests | Unchanged |
| 6025afde | `test_lifecycle` | Keeps the old case, and adds one with a live watchdog |
| 6025afde | `test_luminosity`, `check_pauses`, `test_history`, `remount_hides_saved_events` | Stricter |
| 6025afde | `check_recovery` counts only the operator's masks that have begun | Stricter: it excuses fewer unmasks |
| 6025afde | `event_checker.cpp`, `progress.cpp` | Stricter: each exemption is narrower, and the old recovery check still follows the new one |
| 403bc886 | `retention_test` has `source_count = 1` | Equal: the fixture masks source 0, which must exist |
| 403bc886 | `history_checks.py` adds `overlaps_outage` | Equal: still an exact comparison. The expected set changes, as docs/luminosity.md says |

#### Gaps

- `HandleFailedSourceIfBusyLevelStopsBeforeScheduledUnmask` checks the logged steps only before its failover, so it misses `failover_releases_early_hold`.
- 107e0cc6 commits an emulator log of 12,700 lines, `detector.csv`, in the repository's root.
- ef4970a8 removes `failover_makes_automatic_mask_permanent` from open_bugs.txt without touching that code. That is right: the script passes, as does `lost_trigger_wait_blames_readout_buffers`.

## identity

Changed tests of groups 1 and 4 (by reading; none was run).
| Test | Verdict |
|---|---|
| unit/etcd/etcd_files_test.cpp, `order_logs_by_length_and_refuse_a_torn_file` | **Weaker.** The check that the longer restored log wins a cold start is gone. That order now rests on `write.next.write_count = sequence` in log_restoration.cpp, and I found no test of that line: member_store_test.cpp sets `write_count` itself. The code is right by reading, so no misbehaviour is excused. Add a test that restores two directories from archives of different length |
| The rest of that file, fuzz/etcd_files_fuzzer.cpp | As strict: only checksums are added |
| cluster/test_log_restoration.py, test_lifecycle.py | `kill_cluster` also kills the watchdog, which keeps the run open as before. The assertions are the same |
| cluster/harness.py, `close` | It now kills the watchdog first, so it no longer checks in every test that the watchdog ends the nodes. That follows from 3.11; it is for the reviewer of group 3 |
| cluster/test_released_data.py | Stricter: it also opens data of 96d4b4e |
| cluster/test_etcd.py, test_selection_dependencies.py, unit recovery_policy, conditions, worker_pool, ledger_state | No line is removed |
| unit log_replica, entry_validation; simulation/selection_model.h; history/file_formats.py | Only new signatures and records |
| unit/manager/menu_controller_test.cpp | As strict. It sets `plugin_setting` by hand, so it misses that `talvik up` resolves it: see edit_ignored_with_host_directories |
| unit/plugin/selection_corruption_test.cpp | Stricter: only the guilty event may fail. It now has 2 attempts, within M3's 3 |
| unit/plugin/selector_test.cpp | Stricter: the limit is tested on both sides, to the byte |
| plugins/scripted_selection.cpp | Equal. Its header comment is garbled: `scripts` was reflowed into the line of `first_select_ms` |

I did not review the simulator's changes for foreign disks (cluster, disk, fault_injector, storage_checker).

## intervals

Second reading of the simulator's checks.

By reading; no seed was replayed. Lines are in tests/simulation/event_checker.cpp at b211e2e4.

| Commit | Check | Was the old one wrong? | Is the new one as strict? |
|---|---|---|---|
| 93745b6a | `release before commit` | **No.** It reported that an unmasked readout's fragment had become unusable | **No**, see below |
| 93745b6a | `lost stamp` | Too wide | Stricter, but it now demands the harmful substitution: an event may stay without a stamp only if every source was excluded. A fix must also count readouts that restarted after the event. The comment above `check_assignment` is outdated |
| 93745b6a | `unjustified loss` (unchanged) | Too wide | Line 544 still excuses any source that was not sent a replaced trigger, if one source was excluded. Together with the excuse of `desynchronized`, an event may lose every fragment |
| e4a8d330 | None; formatting only | | Two new expected failures, both in the README |
| 639f71fd | None | | One new directed test |
| 0ae728c2 | Faulty fragments, exclusions by event, lost and damaged records | Too wide | Stricter. `get_excluded_sources` is a union over time, so "every source" need not hold at one instant |
| 0ae728c2 | `wrong type`, `wrong mask`, `unbalanced`, `no progress` | Too wide | Stricter: each only adds a condition or a limit |
| 0ae728c2 | `unjustified resync` | Too wide | Stricter overall. Slightly wider in that `outdated_sources` needs no fragment, and outlasts the readout's restart |
| 0ae728c2 | Planted bug `stale_resync_evidence` | No | Yes. It now expects the narrower check, so it no longer tests `excess resync` |
| 8c32afa0 | `unjustified mask` | Yes: the generator can count beyond the granted credit (`Trigger::extend_limit`) | Slightly looser, and justified. An operator's mask that ends before `reserved_end` no longer counts toward `max_masked` |

#### `release before commit`

- **Is a promise broken?** B7 and O11 still hold: the readout releases nothing early, and that part of the check is unchanged. O7 and T9
  are broken where release 96d4b4e kept them: `substitute_stamps_discard_held_fragments`.
- **Which is worse?** The old bug needed fewer faults, but emptied only the triggers that were counted and not yet sent, for which no working
  readout had taken data. The new loss also needs a restart of the working readouts, but discards data that was taken, for the whole
  backlog. It is rarer and worse. Substituting only the triggers that a working readout can still receive avoids both.
- **The exemption is wider than its reason.** Line 351 skips the whole requirement, so a readout may also report the fragment as lost, or
  serve another event's. `outdated_sources` is never cleared, so it also covers a valid fragment that a restarted readout took for the
  substitute. Require the fragment with the original stamp, and clear the bit in `observe_readout_stop`.

## prescales

Second reading of the changed tests in 15dcfc1c^..ad7fd915.
The verdicts come from reading; no test was run against a mutated build.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `test_commit_prescale_before_its_block_although_the_log_stalls` | No; it was an expected failure | Stricter: it must pass, and adds an audit. But it does not assert that any PrescaleDelay was written, so it passes vacuously if `ctl` needs over 39 ms to reach the manager. `restart.budget = 20` is needed only by the variant that kills the manager |
| `test_move_late_prescale_although_its_manager_is_replaced`, `test_keep_only_worker_with_a_device_through_refused_configure` | New | `xfail(strict=False)` without `raises` also accepts a failed setup |
| `MenuRace.RefuseVerdictsAssignedBeforeLateChange` | Obsolete: a surviving manager now moves the change | **Same assertion, less coverage.** It now kills the manager, and differs from `RefuseRepeatedVerdictsOfOldMenuAfterFailover` only in the argument of `start_farm`. The old case, in which the same manager refuses its own earlier assignments, still occurs if the trigger node is silent at the commit. Silence the trigger instead of killing the manager |
| `MenuRace.RefuseRepeatedVerdictsOfOldMenuAfterFailover` | No; only its setup had to change | Yes |
| `menu_checker.cpp`, `history_model.py`, `file_formats.py`, `formats.py` | They lacked the new records | Yes; the first adds a check |
| `feature_checks.py` | Right for the old format | Yes for M8: the final block must equal the answer, and its write must precede it. A late first write is now allowed, as in docs/formats.md. `get_last_pending_time` returns 0 for an epoch's last entry, as before, so it can miss the open case of a failover |
| `edit_during_upgrade_is_ignored.py` | Yes: it accepted a refusal | Stricter |
| `menu_controller_test.cpp`, `set_prescales` | No; it moved into the fixture | Yes. The new `inherit_no_prescale_that_precedes_a_second_edit` uses only manager 0 and no revert, so it misses `second_edit_keeps_prescale` and `repeated_edit_keeps_prescale` |
| `recording_transport.h`, `scripted_selection.cpp` | No; additions only | Yes |
| `open_bugs.txt` | | It still lists both `analysis/retired_filters_*` scripts, which were run and exit with 0 |

## probes

Second reading of the check `lost stamp` in d751a949.

By reading; no seed was replayed. Lines are in tests/simulation/event_checker.cpp.

**Was the old check wrong? Yes, in part.** It demanded a new stamp whenever one source was not excluded, also if a silent readout held the
fragment with the original stamp, which breaks O7. It was right for a trigger that no readout had received: those events lack every source,
which breaks T9. The new check excuses that too. The README and an expected failure disclose it.

**Is the new one as strict as its reason? No.** The reason is that an excluded readout may have held the fragment, or that none could
receive the trigger again. The bound `event < lost_record_end` is kept, but both new terms are wider:

| Term | Why it is wider | Stricter form |
|---|---|---|
| `silent_sources` (276, 331) | Every `probe_listener` can set it, also the routine one of `Broadcaster::check_link` for a heartbeat that is 50 ms late, and that of an earlier trigger process. Nothing clears it. A readout that was once late and later exits excuses the bug of 93745b6a again | Record it for each trigger incarnation that lost its record, and only for a readout that has not answered that incarnation |
| The same | The product's own probe creates the excuse. If it wrongly probed a hung readout that is masked for all undecided events, the check would accept the loss | Ignore such a source |
| `restarted_sources` (327) | It has every readout that stopped at any time in the run. One that restarted long before the event can receive its trigger. Once all others have restarted, any exclusion is an excuse | Count a restart only for the events below `reserved_end` at that restart |
| `excluded` (98, unchanged) | It ignores the first event of a mask or outage | Compare a mask's `first_event` too |

`unjustified loss` (552) accepts every lost source of an event without a stamp if any source was excluded, so it does not close these gaps.

**The simulated probe is ideal.** It answers at once, needs no name lookup, and is never refused for a live readout. So the simulator can
show neither `host_name_prevents_exit_probe` nor
`rejected_probe_discards_held_fragments`.

The removal of the exemption from `release before commit` is right, and makes that check stricter.

## retirement

Changed tests.

- test_raise_busy_when_products_fill_the_memory: accepted. The old test was wrong: it assumed that the filter outruns 30 MB/s within 1 s. With the filter and its workers throttled by SIGSTOP/SIGCONT (about 7% and 4% duty, block_events=150, one run each), the old settings lose nothing and raise busy, but peak at 0.16 and 0.22 of filter.memory, so the lower bound (0.25), a precondition, fails; the new settings peak at 0.55 and 0.46 and pass. (I have not seen the original CI failure.) The assertions are unchanged, and the memory pressure is at least as high: unthrottled, 4 runs each, old 220-240 events and peak 0.56-0.57, new 255-260 events and peak 0.56. One check is slightly weaker: "storage" need only appear among the causes within 4 s instead of 1 s. It hides nothing now (storage has 95-100% of the dead time; the old settings also name it).
- unit/audit/transfer_test.cpp (read only): as strict. The stub now calls the receipt check before it records a deletion. It does not test the expiry time.
- unit/trigger/recorder_test.cpp, test_trigger_record.py, disk_fault_test.cpp, storage_node_test.cpp, storage_monitor_test.cpp (read only): additions; no check was weakened.
- simulation/event_checker.cpp (read only): stricter, since an omission now also needs a corrupted counter.

## runbooks

Second reading of two changed tests.

#### `mounts/remount_hides_saved_events.py`

Both versions ran once at e0810c5a. The old one exits with 2, and the new one with 0 after 95 s.

**Was the old one wrong?** Its assertion was right, and its setup too narrow. It needed a run on the mount points, although its own report proposed
to refuse one.

**Is the new one as strict?** Not quite. The assertion is unchanged, and a build that becomes ready on the mount points still takes the old path.

- A cluster that is not ready for any reason now takes the control's path, and passes. The alarms are printed but not checked. Require
  `disk_unwritable`, a refused `ctl start`, and no `*.tv?` file in the mount points.
- No exit status of `down` in `restart_with_disks` is checked any more, although only the call on the mount points needs that.
- As before, a failed transfer or a run without accepted events passes with 0 lost events. Require `transfer_status=0` and `accepted > 0`.

`test_store_nothing_in_an_empty_mount_point` checks the alarm and the files, for one node with a simulated mount.

#### The planted bug `lost_hold`

From reading only; the planted executable was not built.

**Was the old one wrong?** No. `HoldTriggerBetweenResyncsOfBrokenFrontEnd` is right and unchanged, but no longer detects the mutation.
The journal's presumption fits the code: `find_failures` also takes the failure from the readout's `sample_result`, which survives a failover.

**Is the new one as strict?** Yes. The mutation, the expected message and the five steps are the same. The readout's restart removes the second source
of evidence, and every seed now has a failover instead of every second one. It omits the check of the dead time's share, which the old test keeps.

- Neither test counts triggers in the first 300 ms after the failover, so a brief release shows only in the steps. Compare `get_next_event()` from
  before the restarts, as `KeepHoldAcrossFailoverPauseAndTriggerRestart` does.
- The mutation leaves the second use of `is_held_until_resync`, in `fill_control`, unchanged.

## schedules

Review of edits to existing tests.

| Commit | Edit | Verdict |
|---|---|---|
| 2fb144b0 | `RecoveryChecker::check_proposal` | Weaker, and justified by docs/failures.md. It accepts one failed path only if the next trigger is masked and the oldest undecided event is not, and the required outage time is the same. It is stricter than the product, which also counts a gap between two masks, so it could fail a correct run |
| 2fb144b0 | `source_monitor_test.cpp` | As strict: only a new argument |
| c8ed7484 | `FireNothingBeyondMaskOfSilentSourceWithBusyLevel` is deleted, without a reason | Weaker. It is back at 7e07c652, with an upper bound |
| c8ed7484 | `ReportMaskedSourceAsSilentAfterRestartBetweenRuns` | Stricter: no longer an expected failure. It checks the status, and not the refusal of `unmask` |
| c8ed7484 | `set_blocked` moves to the fixture | As strict |

## seeding

Changes of existing tests from 904c44a3 to bd381ba1.

By reading; the suites were not run. **Verdict: each change has a recorded reason, but two are looser than it requires.**

| Commit | Change | Verdict |
|---|---|---|
| 904c44a3 | `test_released_data` waits for 500 decided events instead of 1 s | As strict: the same event count, assertions, audit and crash check. Only the stop by `trigger.duration` after an upgrade is no longer exercised there |
| 75327cd0 | `FireNothingBeyondMaskOfSilentSourceWithBusyLevel` is an expected failure again | Justified by the revert, and listed in the README. Any nonzero `excess_count` satisfies it, including an underflow of `held_event - end_event`; add an upper bound |
| 75327cd0 | `HandleFailedSourceIfBusyLevelStopsBeforeScheduledUnmask` allows 100 events, and checks before the restart instead of after it | **Looser than needed.** The revert explains the 100. Nothing now bounds the triggers during the restart or failover, and the journal gives only a probable cause of that check's failure. Keep a second check that allows for the bursts of test triggers in 3 s, and none for a killed readout |
| 14b133c8 | `interrupt_cold_start` is extracted | Equal |
| bd381ba1 | `test_clear_a_loss_when_the_other_holder_returns_during_a_repair[True]` is a strict `xfail` | Justified by the revert, but **looser than needed**: every `wait_until` of the setup raises `AssertionError` too, so a failed setup counts as the expected failure. Expect only the last wait to fail, and assert that `data_loss` is then still raised |

#### Gaps in the new tests

- `test_start_after_crash_of_seed_member` covers only a seed member without a WAL, and misses `replaced_disk_blocks_cold_start`.
- `test_wait_with_new_disk_after_interrupted_cold_start` covers only an empty disk, and misses `damaged_log_after_interrupted_cold_start`.

## sources

Changed tests of groups 3 and 7 (by reading; none was run).

| Change | Verdict |
|---|---|
| cluster/harness.py, history/run_campaign.py: kill the watchdog too | As strict for a power cut. `close()` no longer shows that nodes end after the launcher alone; test_readout_protection.py covers the watchdog |
| test_lifecycle.py: kills launcher and watchdog | As strict for F16. Lost: nodes that are stopped by SIGSTOP end after a kill of the launcher alone (now the stall timeout). Follows the new F18 |
| history/check_recovery.py: unmask of a down source if all are masked | Slightly weaker. `masked_count = len(self.masks)` includes scheduled masks that have not begun, so it would excuse a premature unmask. Use `mask_starts`, as `check_automatic_mask` does |
| check_recovery.py and recovery_checker.cpp: only a source's first mask change in an entry is automatic | Slightly weaker. Later changes pass as "restored" masks without a comparison with the operator's schedule. In the history check, a restored mask could have any event |
| recovery_checker.cpp: `check_proposal` with `path_outages` | Stricter for required sources. Its bound of half of `source_timeout` is old, but **it hides optional_source_down_before_timeout**. `is_optional` also ignores `max_masked`, and counts a mask that has not begun |
| recovery_checker.cpp: `check_automatic_mask` counts fewer masks | Weaker: an operator's mask with a scheduled end never counts toward `max_masked`, even far from its ends. No such misbehaviour seen |
| recovery_checker.cpp: `check_automatic_unmask` | As strict. The unchanged rule that any `mask` command ends an automatic mask (also in check_recovery.py) agrees with scheduled_mask_keeps_automatic_mask, so neither checker can see that |
| event_checker.cpp: `end_outages` | As strict |
| event_checker.cpp: `excluded_sources` justifies `kLost` | Not loosened, but it lasts for the run, so it hides both slow-source finds wherever the source lacks the trigger's announcement |
| progress.cpp: three exemptions removed, `end_fragment_faults` added | Stricter overall. Recovery under lasting fragment faults is no longer checked |
| readout_race_test.cpp: delays only filter-to-readout messages | As strict; the manager now needs the filters' reports |
| resync_race_test.cpp | Stricter |
| source_failure_race_test.cpp: one more wait | Adds one wait's timeout before the same steps. Justified by 8 test triggers; no wrong result excused |
| starvation_race_test.cpp, source_monitor_test.cpp | Follow the new rule, as strict. source_monitor_test.cpp passes the full filter count as responsive, so it does not reach dead_readouts_never_down |
| planted bugs, fault injector, workload, readout unit tests | Additions or equivalent. `fail_readout_path` never cuts the filters' paths |

## volumes

Review of changed tests.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `mounts/remount_hides_saved_events.py` (d9fcec59) | Outdated, not wrong. It required `up` to succeed with two of three empty mount points, which the fix now refuses on purpose | For lost events, yes. For the refusal, no |
| `start_with_small_storage` (33b1aece) | Yes. It put empty disks under a log that may have been trimmed | Yes. Only the setup changes, and no assertion. Read, not run |
| `runbooks/trigger_copies_fill_reserved_space.py` (771d877e) | Yes. It required `settled` while no storage node had the trigger record | Yes, and it adds `settled` after the pruning. But it is flaky |

**`remount_hides_saved_events`** passed its one run. No manager becomes active now, so `start_status != 0` and the absence of files hold even
without the read-only queue. Only `tests/cluster/test_mounts.py` still tests that queue. The control also lost `check=True`, and accepts any failure of that `up`.
To restore the coverage, restart only the two storage nodes under an active manager, and require `disk_unwritable`.

**`trigger_copies_fill_reserved_space`** exited with 1 in 1 of 6 runs, with `free_bytes=[0, 0, 0]`. The cause is `restart_fills_reserved_space`, not the copier:
the last ledger file is usually 240 kB, but under load the run ends before the second file begins, and the first exceeds the free 290 kB. The old script had the same
dependence. Until that is fixed, stop the run just after a new ledger file begins. The script also does not require `settled` to be false before the pruning;
`test_keep_copies_out_of_the_space_for_the_ledger` does.

## witnesses

Changed tests of group 6 (by reading; no test was run).

| Change | Verdict |
|---|---|
| `EventChecker::may_omit_event`, without power loss (`witness_count == 0`) | **Looser, and excuses a real misbehaviour.** Before, a run with a working counter could omit no event. Now any run with a trigger restart, an overflow or corrupted records may omit a fired event that no readout holds yet, even one whose own record was not lost. See stop_omits_events_with_late_fragments. Require that the counter was faulty |
| `may_omit_event`, after power loss | Stricter than before (any omission passed). It does not count misnumbered fragments as witnesses, and so still **excuses** power_loss_drops_events_without_majority |
| `check_assignment`, and `kLost` in `is_justified`: `excluded_sources != 0` | Stricter than `has_lost_record` alone, but broad: one source that was ever masked or down in the run excuses lost stamps, and the loss of *every* source's fragment |
| `is_justified`: a partial source is excused if `lacks_stamp` | Narrower than before. It still excuses real incomplete events: after a power loss with a source of type 4 only, I got 1,706 of 3,722, which is all that had no record |
| `check_context`, `check_event`, `is_justified`: `is_replaced` | New exemption: a replaced event may have any type and empty fragments. `replace_trigger` guards it, except for decided events. Acceptable |
| `on_repeated_start`, `trigger_hardware.cpp` | Looser: START may repeat after a power loss, if no readout that was never excluded holds a fragment. Numbers are reused although a masked readout holds them. Small |
| `check_hardware_counters` | Stricter after a power loss (was skipped); 5 ms for clock steps, which are new |
| `has_conflicting_stamps`, `outvoted_sources`, `block_builder_test.cpp` | Follows the rule "B6 overrides T15". The deleted test covered deleted code |
| `corrupt_field_test`, `hardware_race_test`: no `kAllSources`; `check_losses.py` | Stricter |
| `reading_checker_test`: vetoes; `take_reading(now, {.request_time = now})` | Still exact. It records that vetoes now wait 20 ms |
| `chunk_builder_test`, planted bug `unacknowledged_stop` | Equal |
| `test_report_latency_as_unknown_without_the_trigger_record` | Equal; it has to delete the copies too |
