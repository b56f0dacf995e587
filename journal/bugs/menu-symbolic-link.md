# `apply` keeps the old library behind a relative symbolic link

- **Found by** a tester (model). Script: `clients/apply_keeps_old_library_behind_symlink`.
- **Showed as** "committed", and then verdicts of the old library. `reload` took the new one, but reset the prescales.
- **Cause.** A relative `selection.plugin` was resolved to its target once. [attack-menu](attack-menu.md) had fixed that only for `selection.files`.
- **Fix.** The path keeps its links; only the part up to its last `..` is resolved. An unedited `apply` now builds the menu from the cluster file's
  table and the ledger's prescales, so it also replaces a target that an earlier release has recorded. That release's hash is compared for both
  spellings.
- **Rejected or left.** A link that is switched during the upgrade itself still counts as an edit, because nothing records that the old path was a
  link. The plug-ins of sources and of the trigger still resolve their links.
- **Test.** `keep_symbolic_links_in_a_relative_selection_plugin` and `follow_link_whose_target_version_6_has_recorded`.
- **Cost.** `$ORIGIN` of a linked file is now the link's directory, as it already was for an absolute path.
- **A regression.** A tester (model) then showed that a run records the link and not its target. After the link is switched, `replay` of that run needs `--plugin`, and a filter without a cached copy
  cannot join the open run. Both fail with an error that names the checksums, as they always did for an absolute path through a link. The fix stays, because the old bug gave wrong verdicts silently.
  The menu [now records the target](menu-switched-link.md) beside the declared path.
