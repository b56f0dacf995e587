# The console follows no failover if a manager's host name has a capital or an underscore

- **Found by** a tester (model).
- **Showed as** "no active manager answers", for ever.
- **Cause.** A browser sends its `Origin` in lower case, and the managers compared it with the cluster file's spelling. A source of a Content-Security-Policy cannot have an underscore, so the browser ignored those entries.
- **Fix.** Host names are compared in lower case. In the policy, a wildcard replaces the labels up to the last underscore.
- **Test.** `ConsoleOriginTest.allow_managers_with_capitals_and_underscores`.
- **Cost.** With such a name, the policy lets the console connect to that port of any host that the wildcard matches.
