# After a late mount, SIGTERM ended readouts that a run needed

- **Found by** a tester (model).
- **Showed as** incomplete events after a restart of a host's service, if its data disk had been mounted after the start.
- **Cause.** The readouts had locked `run.lock` below the mount. The launcher and the watchdog opened the path anew, and took another file, or a failed open, for "no holder".
- **Fix.** The launcher opens the file once. The readouts, the watchdog and the launcher's next program inherit that descriptor, so no mount, deletion or lack of descriptors changes the answer.
- **Rejected.** An anonymous memory file, which would also work on a read-only disk: the manual documents `run.lock`. A path `/proc/LAUNCHER/fd/N`, which a readout could not reopen in a planned restart after the launcher's death.
- **Tests.** `regressions/deploy/test_replaced_data_directory.py`, the first two.
- **Cost.** None.
