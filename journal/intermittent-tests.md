# Tests on real processes that failed now and then

CI refused three submissions in a row, each for one or two such tests. The last was `test_top_line_names_storage_node_that_is_down`.

## What the tests shared, and the cures

| Shared | Effect | Cure |
|---|---|---|
| The disk | Another writer raised `disk_filling` and `trigger_disk_filling` for 10 minutes. Another's sync delayed etcd | `tmp_path` is a sparse ext4 image of 128 GB, mounted with `nobarrier`. The harness no longer hides these alarms there |
| The network | A test could take the ports of a stopped cluster | A network namespace for each test |
| The cores | `ctest` ran two suites of 10 workers at once | Each of these suites runs alone. The tests marked `needs_idle_host` form the suite `idle_host`, with 8 cores for each |

A kill or pause now returns once it has taken effect, and the tests signal nodes that fail together in one call. The wait compares start times, because a busy host reuses a process id within seconds.

Rejected:

- **tmpfs, or an image on tmpfs.** Pruning follows mounts and loop devices, and rightly refuses a destination in memory.
- **One test at a time in `idle_host`.** Its tests take 570 s in all. A cluster of them needs under one core.

Cost: about 0.5 s for each test under load. No sync of a test reaches a physical disk any more, so only injected faults make syncs slow.

## Failures

| | Test | Cause | Cure |
|---|---|---|---|
| 1 | `test_top_line_names_storage_node_that_is_down` (CI) | **Interference, probably.** The top line shows the first of the most severe alarms. `trigger_disk_filling` and `storage_down` are both warnings, and the first precedes and outlasts the wait. A writer of 6 GB reproduced the symptom. CI had kept no status | The private file system. The test also read an advice that changes when the node is declared down |
| 2 | `test_fault_is_charged_to_its_cause` (6 rows), `test_blocked_syncs_are_charged_to_storage` (2) | **Overload.** A starved manager or filter was the true cause of a stall | `needs_idle_host` |
| 3 | `test_continue_no_trigger_record_of_another_cluster` | **Race in the harness.** A dying process loses its environment, by which the harness finds it, before its sockets. The next launcher got `EADDRINUSE` | `Cluster.await_exit`, here and in three more tests |
| 4 | `test_stop_hardware_before_the_credit_is_used[power_loss]` | **The product, probably.** An operator's mask of a dead readout began after the oldest undecided event, which then waited for a `source_timeout` of 1 h. The evidence for that start was not examined | [77bc86e6](mask-start.md) replaced that rule. No failure since |
| 5 | `test_count_missed_resume_of_hardware_in_recorded_fraction` | **[A bug in the product](bugs/late-resume-is-partly-missing-from-recorded-fraction.md)** | Fixed |
| 6 | `test_name_filter_that_holds_a_slow_event` | **Overload.** The filter was starved, and the alarm said that it did not respond | `needs_idle_host` |
| 7 | `test_compute_the_logged_rate_from_one_stream_after_faults` | **An outdated test.** It replaces the trigger's disk, and did not know the new flag `TIMES_LOST` | It accepts that flag up to the block of the loss |
| 8 | `test_retire_no_run_whose_histograms_may_be_on_a_silent_node` | **Race in the test.** It deleted files while the nodes still copied them | It waits for the copies, and pauses the nodes. A first version forgot the suffix `.copy`, and always timed out |
| 9 | `test_give_stages_and_last_source_of_late_event` | **A wrong assumption of the test.** Only a sample of the late events has stage times, and the slowest was not in it | It takes the slowest event that has them |

Two races from an earlier review were cured without a new failure: `test_etcd_at_its_quota_is_named` killed the members one by one, and `request_from_active_manager` accepted the metrics of an unconfirmed manager.

## Runs

The host has 32 cores, of which these runs had 8. Other work loaded it throughout, so **no run shows an idle host, or the time of `.ci/run`**.
The runs of `idle_host`, `promises` and `testbed` had a raised scheduling priority instead.

| Suites | Commit | Workers | Load, median (max) | Result |
|---|---|--:|---|---|
| `cluster`, `regressions`, with the tests of `idle_host` | c945390d, before its rebase | 12 | 151 (191) | 9 of 1,054 failed (2, 3) |
| `history` | The same | 3 | 157 (191) | 134 passed |
| `cluster`, `regressions` | db91f159 | 12 | 174 (224) | 2 of 992 failed (4, 5) |
| `idle_host` | db91f159 | 2 | 172 (202) | 62 passed |
| `promises`, `testbed` | db91f159 | 1 | about 200 | Passed |
| `cluster`, `regressions` | 77bc86e6 | 12 | 124 (169) | 1 of 1,003 failed (6) |
| The 3 cases of test 4, 16 times | 77bc86e6 | 3 | 162 (169) | 48 passed |
| `cluster`, `regressions` | 303ddc41 and the cure of 6 | 12 | 226 (355) | 1 of 1,008 failed (5) |
| `history` | The same | 3 | 266 (355) | 134 passed |
| `cluster`, `regressions` | 322bd457 and a wrong fix of 5 | 12 | 170 (226) | 1 of 1,024 failed (7) |
| Test 5, 20 times | The same | 2 | 210 (226) | 4 failed |
| Test 5, 24 times | 17850c89 and the fix of 5 | 3 | 127 (132) | 24 passed |
| `cluster`, `regressions` | 17850c89 and the cures of 5 and 7 | 12 | 163 (186) | 1 of 1,033 failed (8) |
| `idle_host` | The same | 2 | 171 (186) | 63 passed |
| `history` | 30597a05 | 3 | 166 (175) | 134 passed |
| `cluster`, `regressions` | 3f13facc and the first version of cure 8 | 14 | 185 (251) | 1 of 1,032 failed (9). Interrupted before the last result |
| Test 8, 20 times | 3f13facc and its cure | 10 | Not recorded | 20 passed |
| Test 9, 20 times | 9a97331e and its cure | 10 | Not recorded | 20 passed |

No run of `cluster` and `regressions` at this load was free of failures, and most runs showed a new one. Further rare failures are therefore likely.

### With all fixes together

| Tests | Commit | Load | Result |
|---|---|---|---|
| `.ci/run` | 851b8641 | 150 to 200 | The lint failed: a `.hpp` file was not formatted |
| All but `regressions` and `open_bugs` | 30597a05 | 110 to 230 | `cluster` and `history` passed. Two [farm simulations](bugs/two-farm-tests-depend-on-their-seeds.md) and two timings of `DeclareDamageAfterSecondKill` failed, and are mended. In `idle_host`, `test_one_small_buffer_is_charged_to_its_readout` had 0.1 s of dead time without a known cause; the host was not idle |
| All but `cluster`, `regressions`, `idle_host`, `open_bugs` and `simulation_farm` | f7b91ddf | 20 to 110 | Passed |
| `.ci/run`, in 25 minutes | b9f15e6d | Nothing else | Passed |
| `cluster`, `regressions` and `history`, twice at the same time, with 16 workers each, and beside a sweep of the simulator | b9f15e6d | 45 to 150 | Both passed: 1,163 tests each |

At f7b91ddf, on a nearly idle 32-core host, one run of each production slice ended with a clean audit, no dead time and no incomplete event:

| Scenario | Triggers | Latency, median / p99.9 |
|---|--:|---|
| `production_filters.toml`: 400 sources, 1 MB events, 15 filters of 8 slots, 1 kHz, 1% kept | 59,814 | 88 / 184 ms |
| `production_farm.toml`: 4 sources, 10 kB events, 1,500 filters of 8 slots, 100 kHz, 1% kept | 6,001,775 | 81 / 161 ms |

These single runs are no rating. Nobody has compared the saturated throughput before and after the fixes.

## Passes during the fixes after babd64e6

These runs had 4 cores of a host whose load was 60 to 780. A failure with a cause in the product or in an outdated test is not intermittent, but is listed too.

| | Test | Cause | Cure |
|---|---|---|---|
| 10 | `test_one_small_buffer_is_charged_to_its_readout` | **[A bug in the product](bugs/brief-buffer-shortage-has-no-cause.md)**, and not the load | Fixed. 1 of 12 runs showed it before, and none of 24 after |
| 11 | `test_commands_name_their_run_and_their_user`, `test_shift_takes_a_run` | **Race in the harness, probably.** The console disables its buttons while its status is stale, and could do so between the wait and the click | One script checks and clicks |
| 12 | `test_exclude_short_pauses_of_filter_from_selection_timeout` | **Overload.** Seconds after the last pause, a worker got less than 200 ms of a core in 4.7 s | `needs_idle_host` |
| 13 | `promises`, in any round with a second selection | **An outdated checker.** It took the paths from the committing filter's call, although [the first verdict counts](bugs/second-selection-of-kept-event.md) | It accepts an earlier call's paths, and requires `selection_error` exactly if the last call omits one |
| 14 | The promise checker's profile `farm`, seed 3 | **An outdated fault.** A rollback replaced the disk's label by a copy, so the product rightly refused the return of the newer files | The label's file stays |
| 15 | `test_report_events_whose_commit_is_lost` | **[A regression](bugs/restored-log-repeats-sent-triggers.md)** | Fixed |
| 16 | `test_survivor_stops_for_a_cold_start_and_wins` | **A changed rule.** One old and one empty disk now [wait for the operator](bugs/earlier-images-of-etcd-disks.md), because the survivor may lack their commits | The test renews the old disk |
| 17 | `test_name_only_the_source_whose_fragments_are_corrupt[32kB]` | **Overload, probably.** Its run of 1 s was all dead time without a known cause, with 11 clusters on the 4 cores. Its start took 9 s, and an etcd member lost the quorum twice | None. 10 repetitions passed |
| 18 | `test_transfer_raw_fragments_before_pruning` | **Race in the test.** `Path.glob` raised, because a node deleted a directory during the scan | `wait_for_deletion`, in the four waits for pruned segments |

| Suites | Commit | Workers | Result |
|---|---|--:|---|
| `cluster` | babd64e6 | 16 | Interrupted after a quarter, with at least 10 failures |
| `regressions`; `cluster` | 545f18cb | 7 | 112 passed; 1 of 917 failed (12) |
| `history` | a0fc90dd | 3 | 134 passed |
| `regressions` | acde33bd | 7 | 114 passed |
| `cluster` | 03350523 | 7 | Interrupted after about half, without a failure |
| `regressions`; 15 new or changed tests, 5 times | d4e2d88e | 7; 3 | 122 passed; 80 passed |
| `cluster` | 87ff9973 | 8 | 3 of 921 failed (15, 16, 17) |
| Unit tests, `structure`, `threads`, `testbed`, fuzzers, seeds, planted bugs, races | 702314a0 and the fix of 15 | 5 | 2 of 3,198 races failed: a wrong new test, which c48319b8 mends |
| `idle_host`, with a raised priority | 758ddc34 | 3 | 64 passed |
| `history`; unit tests, `structure`, seeds, `promises` | 28015fe4 | 3; 2 | Passed |
| `regressions` | d926c595 | 6 | 122 passed |
| 13 files of `cluster`, on storage, failures, readouts, pools and upgrades | 7129e29f, 0873b745 | 7 | 1 of 122 failed (18) |

**Four workers for each core are too many.** In the first pass, etcd elected no leader for 100 s, and runs of 2 s accepted no event. Two of its failures are number 11. The others were not examined further,
and none recurred with two workers for each core. In one, the console's token form vanished while the test typed, probably because a poll timed out.

**Second reading.** The cure of 8 changes no assertion. The cure of 9 drops only the claim that the slowest event is in the sample, which the manual does not make.
