# A switched link took the library from earlier runs

- **Found by** a tester (model). Script: `replay_fails_after_plugin_link_was_switched`.
- **Showed as** "has sha256=..., but the menu has sha256=..." in `replay`, and in a filter that joined the open run. It was a regression of [keeping links](menu-symbolic-link.md).
- **Cause.** The menu recorded only the path through the link.
- **Fix.** It also records the target. Filters and `replay` load that if the link now leads elsewhere and the target still has the menu's digest. The dependencies then come from the target's directory too.
- **Rejected or left.** Recording only the target would break hosts whose links have different targets, and `apply` of a configured menu needs the link. Runs that recorded no target still need `--plugin`.
- **Test.** `test_keep_the_release_of_a_run_after_its_link_is_switched`.
- **Cost.** A second path in the menu and in `SelectionRequest`. The hash of the settings is unchanged.
