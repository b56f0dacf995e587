# The check of a restart passes without a loadable plug-in

- **Found by** a tester (model).
- **Showed as** a healthy readout that `talvik ctl restart` ended for good, after its plug-in had been removed or truncated. Its buffered events became incomplete.
- **Cause.** The check had a list of its own, which was shorter than that of `talvik up`.
- **Fix.** It runs the checks of `talvik up`: the source and trigger libraries, the credentials' files and the etcd program. A library that crashes while it is loaded fails it too. It cannot try `create`, because the old process has the device.
- **Test.** `test_refuse_restart_of_node_that_would_not_return` in `tests/cluster/test_upgrade.py`. It failed before.
- **Cost.** The check loads each library twice, at a low priority.
