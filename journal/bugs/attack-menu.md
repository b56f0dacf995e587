# Attack on "only a command changes the menu"

A tester (model) that wrote none of [menu-by-command](../menu-by-command.md), [prescale-boundary](../prescale-boundary.md) or
[selection-runtime](../selection-runtime.md) read their changes and ran the real programs. Each test below failed before its fix.

## Found and fixed

| Class | What happened | Fix | Test |
|---|---|---|---|
| W | A relative entry of `selection.files` was resolved to the target of its symbolic link. After the link was switched, the selection read the new file and Talvik checked the old one | Links are kept | `test_give_no_verdict_from_changed_selection_file[link_model]` |
| W | A write that kept the modification time, as `cp -p` of a reproducible build does, changed verdicts | The worker compares the inode's change time | The same, `[overwrite_model]` |
| W | After `touch`, the checksum of a large dependency counted against `selection.timeout`, and flagged a healthy event | The task is not running during the check | `test_charge_no_event_for_the_checksum_of_a_touched_dependency` |
| W | A menu that ledger version 4 had configured with another library counted as an unapplied edit, which a one-host `up` applies | The table is compared without the directory that this version did not record | `keep_another_library_that_ledger_version_4_has_configured` |
| A | A selection built without `-lm` or `-lstdc++` no longer loaded, because the worker's runtimes had become static | After an undefined symbol, the worker loads the system's runtime | `test_load_selection_that_does_not_link_its_runtime` |
| A | After the upgrade, a selection with dependencies needed an `apply` | The next run adds the checksums, if the build ids are the recorded ones | `add_checksums_to_the_build_ids_of_an_earlier_release` |
| A | Filters needed the library at the manager's path | A filter without that path uses its own file | `test_load_library_from_the_directory_of_the_filters_cluster_file` |
| A | `down`, an edit and `up` on every host no longer changed the menu | See below | `test_apply_edit_by_up_once_every_manager_and_filter_has_it` |

Linked libraries keep the modification time as their stamp. A package upgrade changes the old inode's change time, and every worker would then read the whole file.

## `up` on several hosts

| Who applies | Result |
|---|---|
| The `up` on the active manager's host | A stale host that wins the election of a cold start replaces the menu |
| Any `up`, if the active manager and all filters agree | After a `reload` of only one manager's host, a failover and an `up` restore the old table |
| **Any `up`, if all managers and all filters agree** | Chosen. The applied table came from a manager's file, so that file has been edited |

Each `up` checks for a limited time, so the last host decides. `up --foreground`, which the service runs, never applies.

## Breaks that stay

- **`selection.exclusive`.** [No filter can tell](new-refused-configure-ends-worker.md) a busy device from a defective menu. The refusal now names the key.
- **One path on the manager hosts, and for a library with `$ORIGIN`.** Another directory cannot be told from a stale release. Without `$ORIGIN`, the directory does not decide what is loaded.
- **A menu of version 4 whose library differs from the file's only in its directory.** The ledger cannot show whether the file was edited. 35c09291 needed the same step.

## What held

- 24 runs with `prescale`, `apply` and `stop` in random order within 100 ms; half with a killed manager or trigger node, a quarter paused. Every command committed, and the next run inherited every prescale. The audit and 8 replays passed.
- Data of 35c09291 with a dependency, stopped cleanly and killed in a run, on nodes without a launcher: the prescale stayed, and both runs replayed. Closing the killed run took 10 s more, because no filter matches its menu.
- A sparse `selection.files` entry of 16 GiB: `up` took 10 s and `start` 2.5 s. Each `start` reads the files on the manager's host.
- The first write through a shared mapping, and a rename. By reading, a further write to a dirty page sets no time; the manual now says so.
- A `reload` of a stale file on a standby's or a filter's host kept the menu.
- By reading, a run cannot close while a prescale lacks its block.

## Changed tests

| Test | Verdict |
|---|---|
| `test_commit_prescale_before_its_block_although_the_log_stalls` | Weaker in one case, rightly: a request that was committed before the stall may get a block that begins during it. The archive has only committed entries, so no uncommitted request gets that exemption. `MenuRace` checks the true commit time |
| `MenuRace` | As strict, with twice the seeds and no expected failure |
| The baselines and votes in `menu_controller_test.cpp` | They expected a forbidden guess |
| `test_exclude_filter_with_stale_library`, `test_ignore_stale_library_of_one_manager`, `test_continue_run_if_nodes_restart_with_another_release` | As strict: each still checks every verdict |
| The two device tests of `WorkerPoolTest` | Equal, with `exclusive` set |
| `deploy/edited_plugin_directory_is_ignored` | It passes again, with its control, once its hosts format their disks |
