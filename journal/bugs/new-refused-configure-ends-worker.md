# A refused `configure` leaves no working filter if `spare_workers = 0`

**What this entry leaves open is fixed since: see [menu-by-command.md](../menu-by-command.md).**

**Open for a worker that is not forked.**

- **Found by** a tester (model), deletion part. Script: `deletion/refused_configure_ends_only_worker`. A regression of [4.1](04-01-configure-keeps-old-release.md).
- **Showed as** `no_filter` and a refused start, after a dependency was replaced by a defective file.
- **Cause.** A filter with one process ended it first, in case it held an exclusive device. It could not start again from the changed files.
- **Fix.** The new worker starts beside the old one. The old one ends only if the new library has loaded, its `create` has failed, and the old one is not forked.
- **Remains.** A `create` that fails for another reason looks like a busy device, so an old worker that is not forked then restarts from the present files.
  A second instance of the old selection would be no test: it also fails if its files have changed, which is the harmful case.
- **An attempt that I undid.** The worker reported a device, a socket, a written or locked file, a shared mapping or a child process, and was kept without one.
  A tester (model), prescales part, showed with `prescales/semaphore_blocks_menu_change` that this misses a System V semaphore: `configure` failed,
  and after an edit no run started. No such list is complete, and blocking a valid menu is worse than a restart after a defective one.
  A correct design needs the plug-in or a setting to declare that it is exclusive.
- **Why the filter cannot decide.** Take a valid menu whose `create` fails only while the old worker lives, and a defective one whose `create` always
  fails, with the same message. Until the old worker has ended, every observation is equal. So a filter that never ends it for the second refuses the first for good.
  A second instance of the old selection that starts proves nothing either: a device's memory may hold two old instances, but not an old and a new one.
  Stopping the worker by a signal releases no device. A declaration would not help a worker that does hold one, and existing plug-ins have none.
- **Tests.** In `WorkerPoolTest`: `keep_the_only_process_if_the_next_library_does_not_load`, `keep_the_only_forked_worker_if_the_next_create_fails` and
  `end_the_only_process_if_it_has_locked_an_input_file`. The test of 4.1 now has a real lock. Expected to fail:
  `keep_the_only_process_without_a_device_if_the_next_create_fails`, `test_keep_only_worker_through_refused_configure` and
  `test_keep_only_worker_with_a_device_through_refused_configure`.
- **Cost.** An exclusive device takes one failed `create` more. One that waits for its device takes `selection.create_timeout`.
