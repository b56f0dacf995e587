# A source's `create` fails at boot, and `talvik-node@` leaves the readout down

- **Found by** a tester (model), runbooks part. Script: `runbooks/failed_create_stops_node_unit`.
- **Showed as** four readouts that stayed down, although their device was ready 3 s later.
- **Cause.** Any failed `create` gave exit status 2, which the unit takes as final.

**Fix.** The unit restarts its node after any exit status.

**A wrong fix.** `talvik node` first exited with 1 after a failed `create`. That broke the manual's promise of status 2, so it is undone.

**Test.** `test_restart_node_unit_after_failed_create`. It runs `talvik node`, reads the unit's rule and does not run systemd; it fails with the former unit.

**Cost.** A node with a wrong cluster file or disk is retried, and logs its error, about ten times a second until the cause is gone.
