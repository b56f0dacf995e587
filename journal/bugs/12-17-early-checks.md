# 12.17 Missing certificates pass the check, and a bad plug-in gives exit status 1

- **Found by** a tester (model), deploy part. Script: `deploy/bad_files_pass_the_early_checks`.
- **Showed as** a clean check without `api.crt`, and exit status 1 for a source or trigger library without its entry point.
- **Cause.** The check opened only the client's certificate. The launcher reported every early exit of a node as a failure.

**Fix.** The check and the launcher share one test of the certificates that this machine's nodes need. Before it starts a node, the launcher
loads their source and trigger libraries in a child process and checks the tables, as `talvik check` does. It calls no `create`.

**A wrong fix.** For a while the launcher passed on a starting node's exit status 2. A tester (model), supervision part, showed with
`supervision/failed_create_disables_service_restart` that a device which is not ready at boot then kept the whole host down, because
`talvik.service` does not restart after that status. Three tests that expect status 1 for a wrong disk or a failed start broke too. That is worse than the
bug, so it is undone. A library that crashes or hangs while it loads keeps status 1.

**The fix for `create`.** The launcher exits with 2 only if the node's last log line reports a failed `create`, and `talvik.service` restarts after
that status too. This also covers a selection whose `create` fails at boot. A service with a wrong cluster file is now retried every 2 s.
Test: `test_exit_with_status_2_and_restart_service_after_failed_create`. [An exit status](new-create-errors-in-launcher.md) has since replaced that search.

**Rejected.** Loading them in the launcher's own process: their constructors and threads would stay in the supervisor.

**Tests.** `test_check_needs_the_certificates_of_local_nodes`, `test_refuse_plugin_without_entry_point`,
`test_let_service_restart_if_device_of_source_is_not_ready`.

**Cost.** `talvik check` resolves the address of each host, and needs the right to read the local nodes' keys. A library's constructors run once more at each start.
