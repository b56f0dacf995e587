# Irreversible steps on partial evidence

Eight known bugs had one cause. Before a step that cannot be undone, the code asked whether an absent thing *probably* mattered.
The rule now: each item in the ledger answers, or the operator gives it up by name, and that is committed first. The tests named
here failed on 35c09291, unless the text says otherwise. [The attack](bugs/attack-irreversible-steps.md) has since changed the adoption of
destinations and the probes, and corrects the claim about the late prune.

## restore-log

`may_hold_batches` let the command skip a node that the *other* archives showed as down and without events. But the question is
whether its *archive* is the longest, and shorter archives cannot answer that. An empty directory also counted as a lost disk, which
needed two more guesses about mounts.

| Option | Verdict |
|---|---|
| Require every node that the ledger has ever named | A node that was scrapped years ago blocks the recovery |
| Exempt `cluster.retired` | The list says that a retirement has begun. Until its end the node archives like any other |
| Exempt a node whose retirement has a committed end, if the cluster file agrees | Chosen. Either source alone can be outdated: an archive may be short, and so may not know an added or returned node |

A record alone was not enough. A retired node that keeps running still got each entry as early as the members, and could be the only
one to have archived it. The manager now streams to it only what a member has archived. The record needs no report of the node itself,
so the retirement of a dead node ends too. Ledgers of earlier releases get the record at their first start.

A log that is trimmed beyond every archive is either forked or the only holder of commits, and no byte tells which. It used to count as
"nothing to restore". It now needs `--give-up DIRECTORY`. Tests: the `test_require_*` tests and
`test_replace_longer_log_that_lacks_an_archived_commit` in `test_log_restoration.py`.

## A prune that commits late

A write that the manager has handed to etcd cannot be withdrawn, and can commit at any later time.

| Option | Verdict |
|---|---|
| The transfer confirms with a second command | Its write has the same window, and the gap between the two is wider than the manager's |
| Storage nodes delete only within 10 s of a check, on their own clocks | The ledger no longer determines what a node holds. A node that was down could never free its space after a single pass. Four deletion sites and the repair need a state "pruned but kept" |
| The manager writes an announcement, and writes the deletion only if that has committed before the expiry | Chosen |

**What no design removes.** Some act is the last one before the deletion, and any delay can follow it: in etcd, in the ledger's
stream, or in `unlink` on a hung disk. A destination can fail during that delay. The second option only seems to avoid this. Take any
history in which a late deletion loses events, and let the deletion be prompt instead: the same destination fails, and the same events
are lost. Deleting earlier saves nothing. What a late commit adds is *surprise*: the operator sees no prune, trusts the cluster's
copies, and clears the destination.

So the guarantee is about knowledge. Nothing is deleted unless the log was working, and recorded the announcement, while the
verification was fresh. If the second write stalls, `talvik log` shows `prepare prune N` until the deletion replaces it. If the first
one stalls past the expiry, nothing is deleted. It costs one more entry for each deletion. Test: `deletion_race_test.cpp`.

## Destinations

`/etc/fstab` and the recorded paths of ancestors told some empty mount points from disks. Now only `talvik format --destination`
permits pruning, and both guesses are deleted. The checks for memory, the cluster's own directories and a shared disk stay: they
refuse on what the kernel shows, and accept nothing by default.

- The identity file cannot be the permission, because a transfer without `--prune` must still create it, also in a mount point.
- Nor can "the ledger records it", which adopts the destinations of earlier releases: a follower of this build records too. So a
  transfer writes `refused` before it creates or records an identity, and only a recorded one without that file is adopted.
- Letting any formatted ancestor count would have kept the tests as they were. It also accepts an empty mount point below a destination.
  `copy --prune` needs a new directory, so there the parent counts, and only if both are in one file system.

The audit already warned of runs that were pruned to a destination and had left it. It took them from the receipts in the last run's
records, and one pass over three runs copies all records before any receipt. A destination now lists each run when it claims it. Gaps
and those receipts cover the destinations of earlier releases. Tests: `test_destinations.py`.

## Commit cbf6d5c

That build reads no label. It truncates the last ledger file that begins with an entry it can read.

| Option | Verdict |
|---|---|
| A new path for archives | The old build then sees an empty archive, which is not a refusal. Every reader needs two paths for ever |
| A regular file in `ledger/` | My first guess. Its `list_directory` returns nothing for a file |
| A symbolic link to itself | Its listing throws, but so does every backup that follows links |
| A directory with the name of the last possible ledger file | Chosen. Its `open` fails, so it never loads the archive, and writes nothing |

Only an archive with entries of version 1 or 2 gets the directory. My first attempt tested for version 1, and the real build still
cut 96,851 bytes to 16,822. With the fix it left all 97,084, and all 2,142 outcomes. On a cluster that it never ran, it changed
nothing without the directory (104,564 bytes), because it can read neither a file nor the log. With an empty outcome log as well,
it would begin a new ledger there; I did not test that. CI has no such build, so
`test_lock_the_first_release_out_of_continued_archives` repeats its first step.

## Losses

**A stopped cluster** has no manager to commit what `--allow-lost-events` finds. A refusal would block a rescue, and a warning leaves
`good-blocks` wrong. The transfer leaves an empty file for each block in the data directory. Readers add those to the ledger's
losses, and the launcher commits them at its next start. Only a read-only directory gets the warning.

**A retired holder.** `--allow-lost-events` skipped every silent node in `cluster.retired`, also one that had not yet handed over the
only copies. I found that by reading. Such a node must now answer, or be named with `--give-up`. Test:
`BlockTransferTest.list_events_as_lost_only_if_each_node_answers_or_is_given_up`, whose earlier form expected the skip.

**`data_loss` during a repair.** A node runs one check at a time, and a check waited for its fetches at `repair_rate`. A second,
concurrent prober would need the keys of all lost batches in memory. Instead, while any loss is reported, a check repairs for 3 s and
only probes for the rest. Without a loss nothing changes. Test: `test_storage_repair.py`.

**A full disk** could not repair a ledger file, since only equal bytes were written in place. Bytes behind the first damage are of no
use to any reader, so they may change too. A copy-on-write file system still needs free space for that.

## Leads

| Lead | Result |
|---|---|
| A returning node deletes its relocated copy although both new holders have lost theirs | Confirmed: the events were lost for good. The node now probes both holders first, for staged copies too, and they fetch from it meanwhile. Any two peers would have been simpler, but three former holders could confirm each other. A probe reads an index and not the batch, so damage that no scrub has found yet still passes |
| `good-blocks` on `records/` lists a block with lost events | Confirmed. The records are copied before the loss is committed. The command now answers from the run's stream files |
| A prune deletes the files of a foreign disk under a running node | Not reproduced. With a bind mount and with a symbolic link, 35c09291 left the foreign files alone, as this build does. The node now works through one descriptor of its own directory, which also closes the moment between a mount and its detection. Test: `test_prune_no_file_of_a_foreign_disk_under_a_running_node` |

## Reproduction scripts that expect a guess

Every script that prunes to a new directory now needs `talvik format --destination` first. With a wrapper that does so, 65 of the 68
scripts about transfer, storage and restoration passed. One needs a build of 92b5397, and these two expect what the rule forbids:

| Script | It expects | Test of the new behaviour |
|---|---|---|
| `control/empty_log_accepted_forks_archive` | `restore-log DIR` without a cluster file | `test_continue_after_managers_refused_the_empty_log`, `test_require_absent_storage_node_that_shorter_archives_show_as_down_or_lack` |
| `deploy/restore_log_leaves_forked_archive` | An empty directory counts as a lost disk | `test_require_storage_node_whose_directory_is_absent_or_empty` |
