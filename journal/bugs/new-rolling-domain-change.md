# A rolling change of `failure_domain` stalls the run

- **Found by** a tester (model), records part: `rolling_domain_change_disconnects_filters`.
- **How it showed.** After the managers had restarted with joined domains, no event was decided, and no alarm named the cause.
- **Cause.** The manager took an outcome for malformed if its holders shared a domain in the manager's own file, and closed the filter's connection.
- **Fix.** That check is removed. The holders must still be two nodes. Storage already separates copies that share a domain, under the alarm `single_copy`.
- **Rejected.** Comparing the domains in the handshake would name the filters, but stop the run, and the manual lets this key change one node at a time.
- **Elsewhere.** By reading, the other checks that close a connection use constants, or the counts of readouts, managers and aggregators, which the handshake compares.
- **Test.** `test_join_domains_by_rolling_restart`.
- **Cost.** Until a filter restarts, it places copies by the old domains, and those are relocated after their commit.
