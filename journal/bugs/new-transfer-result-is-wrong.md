# Five wrong results of a transfer

Found as leads by testers (model), in the parts followers, destinations, analysis and pruning. Each was then shown on the real programs.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| Exit status 0 after a failed sync of `blocks/` | The manifest of the failed job passed as the work of another instance | A failed job is repeated, or fails the pass | `test_fail_if_the_name_of_a_manifest_cannot_be_synced` |
| "no good copy" from a paused follower | Another instance had taken over the block and pruned it | After a failed read, the job verifies the destinations again | `TransferTest.report_no_loss_of_a_block_that_another_instance_has_taken_over_and_pruned` |
| Exit status 0 without the last run, with no manager | A node in `cluster.retired` did not count as absent, although it may have taken runs since the readable archive ended | It counts until that archive shows it as down | `test_count_a_retired_node_as_absent_until_the_archives_show_it_as_down` |
| `--run N` passed `records/` that were damaged on the disk | It read the page cache | It evicts the files, and the error names the repair | `test_read_the_records_of_a_pruned_run_from_the_disk` |
| A run was pruned to a loop device whose image was deleted | Only the image's location was checked | Such a device is volatile | `test_prune_nothing_to_a_deleted_disk_image` |

Ignoring every error of a block that is pruned meanwhile was rejected: it would hide a damaged file at this destination.

**Cost.** None measured. A node that the readable archive shows as down, and that has returned and been retired since, still does not count.
