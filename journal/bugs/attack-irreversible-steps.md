# Attack on the rule for irreversible steps

The tester was a model that had written none of [the rule](../irreversible-steps.md). Each test below failed before its fix.

## Finds

| Class | What happened | Fix | Test |
|---|---|---|---|
| Loss | Both new holders had damaged copies that their indexes still listed. The returning node deleted the only intact one | Once both list the batch, both read it | `SurplusCopyTest.restore_damaged_copies_of_both_holders_from_the_relocated_one` |
| Loss | `--retire --allow-lost-trigger-record` skipped a retired node that was down, and had the only trigger files | Every node answers, or is named with `--give-up` | `test_retire_no_run_while_a_retired_node_may_have_its_trigger_record` |
| Loss | A real build of cbf6d5c, on a newer cluster with empty etcd directories, replaced 31,127 bytes of ledger with 16,175 of its own. The audit was then clean | A directory has the name of that build's temporary file | `test_keep_the_first_release_from_beginning_a_ledger_in_a_newer_archive` |
| Loss | Any destination that an earlier follower had recorded permitted pruning, although it could be an empty mount point | Only one with receipts is adopted. The state `refused` is deleted | `test_adopt_only_a_destination_to_which_an_earlier_release_has_pruned` |
| Wrong answer | After `talvik node` or `up --host`, a stopped cluster's loss was never committed | Each storage process commits it. It looks every 2 s | `test_commit_loss_of_stopped_cluster_without_a_launcher` |
| Availability | `--allow-lost-events` ended without a message at a lost raw batch. It looked up the batch in a luminosity block, and it is in none | It applies the relocations to the outcomes that it was given | `test_transfer_without_lost_raw_fragments_only_with_the_option` |

- A single verifying probe would be simpler. But a refused removal is retried every second, and the intact holder would read everything
  each time. `storage.repair_rate` does not limit these reads; I did not measure their cost.
- I considered exempting a node that was retired before the run began. Its configuration does not tell whether the retirement was
  deferred, so that would be a guess again.
- With the fix, cbf6d5c left the ledger unchanged. Its scrub still renames the newer event files. After `restore-log`, this build
  restored them, and the audit was clean.

Open, and of another subject: if a ledger file of a run is lost on every node, the copy of that run's trigger record waits for it, and
the cluster never settles. `test_list_the_other_runs_if_one_has_lost_a_ledger_file_before_its_summary` shows it.

## The late prune

The author's claim is too wide. A design exists whose window does not depend on etcd: a node deletes only within seconds of a
confirmation that bypasses the log. If a destination fails during a stall, that design keeps the events, and the present one does not.

But none exists in which the ledger determines what is deleted. An entry cannot state its own commit time, and a later entry that
states it can be late too. A manager could withhold a late entry and revoke it, but its successor cannot know whether a node has already
got it. So the other design needs a state "pruned but kept" in every reader and in the repair, and a tool that returns such events. I
did not build it. The limit stays in docs/transfer.md.

A later review looked for a simpler design, by reasoning alone, and found none. [The proof](../late-prune.md) shows why, and that the delay itself loses nothing.

| Option | Why a late deletion remains |
|---|---|
| Make the write conditional on an etcd lease | The lease's expiry passes through the same stalled log, behind the write |
| Record that a late entry is revoked | That record can be late too, and a successor delivers the deletion meanwhile |
| Delete on a fresh confirmation, and record the prune afterwards | A node that was down deletes on that record, however late |
| Delete only on a fresh confirmation | Only a pause between the clock check and `unlink` remains. But the manual permits moving pruned files to tape, and then no receipt can be renewed: a node that was down keeps its share until an operator forces the deletion |

## What held

35c09291 was killed in a run while its follower pruned. This build continued to the same destination without `format`. At 2 kHz on
four storage nodes, six nodes hung for 4 s and then resumed or were killed, and etcd hung three times, for up to 12 s. The destination's
audit was clean with 31,926 events, no event file remained, and the log showed no stray announcement. The simulator's 2,311 tests passed.
I ran no fresh simulator seeds.

## Changed tests

| Change | Verdict |
|---|---|
| Tests format their destinations | As strict. Those about absent mounts format nothing at the mount point |
| `remove_relocated_batch_from_a_segment` runs with live peers | As strict. Each crash point is still tried, and checked while the peers are dead |
| The fstab test is deleted | Weaker for adopted destinations; see the fourth find |
| The simulator requires a request only for `kCommitted` | As strict |
| The refusals of `restore-log`, and the retired holder | Stricter |
| The ported expected failures, and the changed texts | As strict |
| The rollback script became a test of its first step | Weaker, since CI has no such build. It was not rerun |

## Reproduction scripts

Of 63 scripts about storage, transfer, histories and restoration, 61 pass, as do their controls. They ran with all fixes but the fourth,
with formatted node disks, and with a wrapper that runs `talvik format --destination` at a path's first prune and with `--new-destination`.

| Script | Why it does not pass |
|---|---|
| `control/empty_log_accepted_forks_archive` | It restores without a cluster file, and with an erased node. It passes with that file and `--give-up storage:0` |
| `deploy/restore_log_leaves_forked_archive` | It takes an empty node for a lost disk. It passes with `--give-up storage:0` |

The wrapper formatted a destination for these:

- clients/: `good_blocks_lists_lost_events`, `moved_block_makes_run_unreadable`, `pruned_event_names_holders`
- crashes/: `audit_during_prune_reports_loss`
- histories/: `destination_without_run_passes_audit`
- transfer/: `allow_lost_events_prunes_good_copies`, `allow_lost_events_prunes_staged_events`, `blocked_retirement_exhausts_descriptors`,
  `damaged_manifest_path_passes_verification`, `damaged_run_summary_is_not_repaired`, `destination_audit_skips_run_without_identity`,
  `destination_denies_dropped_raw_data`, `destination_without_events_is_complete`, `follower_exits_if_started_before_mount`,
  `follower_fails_on_stale_lock_file`, `follower_replaces_records_of_earlier_cluster`, `good_blocks_lists_blocks_with_lost_events`,
  `new_destination_retires_unchecked_run`, `partitions_of_one_disk_count_as_two_copies`, `prune_to_bind_mount_inside_cluster`,
  `prune_to_overlay_on_tmpfs`, `prune_with_expired_verification`, `pruned_run_disappears_unnoticed`,
  `repeated_transfer_hides_damage_of_pruned_run`, `restore_log_adopts_earlier_cluster`, `retirement_deletes_only_trigger_record`,
  `retirement_passes_damaged_stream_file`, `returning_destination_is_complete_with_gap`, `standby_follower_abandons_run`,
  `transfer_drops_run_that_is_retired_meanwhile`, `transfer_trusts_ledger_of_earlier_cluster`, `transfer_trusts_stale_archive`,
  `transfer_writes_into_empty_mount_point`, `verification_reads_mapped_pages`

## Size

Nothing else was dead. The mount table and the checks for memory and shared disks are 390 lines, but each refuses a case that a script
above shows, and that formatting cannot detect.
