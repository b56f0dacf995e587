# Only a command changes the menu

This replaces "Who is right when hosts differ" in [menus.md](menus.md).

**Problem.** "Edit the file and restart" changed the menu, so the manager had to tell an edit from a stale host. It
compared each node's file with a baseline in the ledger, kept 256 replaced baselines, let the filters vote, and recorded
edits that could not start yet. Two rounds of fixes left these, each with a test or a script:

- A standby with a directory that the ledger had never seen replaced the menu and its prescales after a failover.
- A `prescale` succeeded and was not inherited while the manager's file "may be stale".
- An edit during an upgrade blocked every run until a `configure`.

No rule can work. A host that restarts with another file shows the same bytes whether it is ahead or behind.

## Options

| Option | Result |
|---|---|
| The cluster file only seeds the first menu, and later edits are ignored | Someone who edits and restarts silently takes a run with the old cuts. Rejected |
| Remember every applied table, and ignore a known one as stale | A reverted edit is silently ignored. Rejected |
| The launcher sends the file's text as a `configure` | A reload on any stale filter host would replace the menu, and managers that have not reloaded would then refuse to start |
| **`apply` takes the active manager's table. The ledger keeps one hash, of the last table that a command saw. `start` is refused while the manager has another** | Chosen |

A stale standby now costs a refused `start` with the cause, never a wrong menu. `up` sends `apply` only for a whole cluster,
where no other host exists. `reload` sends it only on the host of the active manager. `ctl apply` and `reload` name the hash
that they expect, so a repetition that reaches a stale successor is refused.

`configure` also records the manager's hash. Otherwise an operator who had just chosen a menu could not start it.

My first design hashed the library's content with the table. A rebuilt library or a system update would then have reset the
operator's prescales and a configured menu to the file's. So `apply` with an unchanged table keeps the ledger's settings, and
takes only the contents again.

The hash has the library's directory, because two releases can have one `libselection.so` and differ in what `$ORIGIN` finds.
Filters therefore load the menu's path and no longer their own. A fallback to the filter's path would have run the old release's
dependencies wherever the new directory was not deployed yet.

A command's menu never comes from a filter's saved copy. Otherwise a reload on a manager host with a stale library would have brought that library back.

**Upgrade.** The hash equals a baseline of ledger version 5, so those ledgers convert exactly. Version 4 did not record the
directory beside a configured menu; the conversion assumes that of the menu's library, and any other counts as an edit.

## Dependencies by content

A patched library that kept its build id changed verdicts after a filter's restart.

| Identity | Stripped copy | Patched copy |
|---|---|---|
| Build id | Equal | Equal: the bug |
| Checksum of the file | Differs, although the manual allows it | Differs |
| **Build id, and a checksum of the loaded segments without the ELF header** | Equal | Differs |

A relocated copy now differs too, since nothing tells it from a patch. CRC-64 is enough against accidents, and keeps OpenSSL out of
the worker, whose libraries would shadow the selection's. `selection.files` are in the same list with their absolute paths, so no
record changed its layout, and old runs replay by the prefix of an identity.

**`touch`.** An earlier entry kept the restart because a write sets the time before it changes a page, so an equal checksum proves
nothing. But the restarted worker had the same race. The worker now waits one timestamp interval, so that a later write sets another time,
takes the inode's lock with `SEEK_DATA`, so that an earlier one has ended, and then compares the checksum. What remains: a write that is undone
within one event, and a writer that uses a shared mapping. A file of `selection.files` gets no such second chance, because a selection may have read it
half written.

## The only worker

A failed `create` looked like a busy device, so the filter ended its only worker to find out. It is now declared:
`selection.exclusive`. Without it the old worker always stays. With it the old worker must end before the new one can be tried, in any design.

## Two suspicions, both true

- **A successful `prescale` was not inherited.** With `may_have_stale_file`, `translate_prescale` left the pending edit without the change,
  and the next `start` took the file. The path is deleted; see `inherit_prescale_that_a_manager_with_a_stale_file_has_set`.
- **A failover hid differing conditions.** The alarm came from the manager's memory. The ledger had both versions, so the block was
  not good, but nobody was told. The ledger's state now keeps two versions of each recent block; see `report_versions_that_differ_across_a_failover`.

## Tests that expected a guess

| Was | Is |
|---|---|
| The tests of baselines, votes and pending edits in `menu_controller_test.cpp` | No file changes the menu, each other file is reported, and `apply` takes an edit and its reversal |
| `deletion/edit_during_upgrade_is_ignored`, which restarted the nodes | `notice_an_edit_of_the_directory_during_an_upgrade` and `test_keep_menu_if_all_nodes_restart_with_a_stale_file` |
| `deploy/edited_plugin_directory_is_ignored`, which restarted each of several hosts | The same cluster test: `start` is refused, and after `apply` every verdict is the new library's |
| `votes/touched_dependency_stops_farm` | `test_keep_workers_if_dependency_is_touched`, which allows no lost worker |
