# A rolling change of `failure_domain` stalls the run

- **Found by** a tester (model), records part: `rolling_domain_change_disconnects_filters`.
- **How it showed.** After the managers had restarted with joined domains, no event was decided, and no alarm named the cause.
- **Cause.** The manager took an outcome for malformed if its holders shared a domain in the manager's own file, and closed the filter's connection.
- **Fix.** That check is removed. The holders must still be two nodes. Storage already separates copies that share a domain, under the alarm `single_copy`.
- **Rejected.** Comparing the domains in the handshake would name the filters, but stop the run, and the manual lets this key change one node at a time.
- **Elsewhere.** By reading, the other checks that close a connection use constants, or the counts of readouts, managers and aggregators, which the handshake compares.
- **Tests.** `test_join_domains_by_restarting_the_managers_first` and `test_join_the_only_two_live_domains`.
- **Cost.** Until a filter restarts, it places copies by the old domains, and those are relocated after their commit.

## The first test became a race

The first test killed storage:2-3, joined the domains of storage:0-1 on the storage nodes and the managers, and then stopped the run. Later, managers began to
hold back kept events while fewer than two domains are writable. The test then failed once on a loaded host: the stop left 2 kept events of 1,966 without an outcome.

- **Wrong guess.** A liveness bug in the write credits or in the order of the backlog. But both staging files held both events, and their last write came 0.504 s after the manager's activation.
- **Cause.** By the manager's file, only one domain was alive. A new manager trusts the ledger about silent nodes for 300 ms, and declares storage absent 200 ms later.
  The test passed only if the run ended within those 500 ms. With a delay of 1 s before the stop, it failed in the same way. The alarm `stall` named storage:3,
  and once storage:2-3 were started, the run stopped and passed the audit.
- **Rejected.** Letting kept events commit because the filters see two domains. By the newer file, that confirms events which one failure can destroy.
- **Replacement.** One test keeps all nodes alive, and waits until a restarted manager commits a batch on storage:0-1. It fails with the removed check restored.
  The other has the first test's faults and its `single_copy` alarm, requires the stall, and starts storage:2-3 before the stop.
