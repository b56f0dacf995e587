# A manager cannot start without the library of its cluster file

- **Found by** a tester (model), in two ways.
- **Showed as** a manager that stayed down with "cannot load plug-in": in `talvik ctl restart` after the library's removal, and after a crash that followed a `talvik reload` with a misspelled library.
- **Cause.** A manager computed the digest of that library at its start, although only a ledger without a menu uses it.
- **Fix.** It starts with a warning. If the ledger has no menu, the filters refuse the request, and `talvik ctl apply` takes the file once it exists. `talvik up` still checks the library first.
- **Test.** `test_start_manager_without_library_of_cluster_file` in `tests/cluster/test_upgrade.py`. It failed before.
- **Cost.** In a new cluster under `talvik-node@`, a library that is installed after the managers' start needs `apply`, or their restart.
