# The 41 contradictions of the manual at 96d4b4e

A tester (model) listed pairs of texts that disagreed. Where the code broke the stronger text, that is a bug with its own file.

| Resolution | Contradictions |
|---|---|
| The code now keeps the stronger text | X3 (mixed fragments), X9 (stray writes), X10 (run clock and pauses), X17 (unreadable sectors), X25 (type of a lost record), X26 (undeclared path), X27 (conditions timeout), X34 (missing blocks), X35 (more etcd members) |
| A page was imprecise or out of date, and is corrected | X6, X21, X22, X23, X24, X30, X33, X36, X38, X39, X40, X41 |
| Outside the fault model, and both pages say so | X1 (a readout's memory), X18 (two storage nodes), X20 (no secret), X4 (a wrong counter that agrees with every witness), X11 (forced deletion; the copy's directory), X12 (pruned events) |
| The texts agree | X19: the bound of 3 attempts is for one filter's workers, and a reassignment after a failure of the filter is no attempt of the selection. X32: the page on time names its one exception |
| The code still breaks the stronger text | X2: `restore-log` revokes commits that no archive has (1.11), but no longer one that `talvik event` returned. X5: hardware's record that the trigger node had read and not passed on is lost with the node. X8: an outage that spans a block's end leaves an estimate, which the block declares. X13, X14, X15: speed (group 15). X28: see 12.17; a selection whose `create` fails on one filter only excludes that filter. X7, X16, X29, X31, X37: see below |

## Six that were first resolved toward the weaker text

A second reader (model) checked them again. Only X33 was out of date: "a trigger is durable before it is sent" (3b02d6c9) predates
trigger hardware (8009d8f9), and still holds for the generator. The other five are **open bugs**. Their promises are restored, and
each has a known issue in the README and a test that is expected to fail. No fix was tried, because none is both small and safe.

| Promise | What the code does | Why the simple fix is unsafe | Test |
|---|---|---|---|
| X7: reordered fragments do no harm | It discards a fragment that comes `gap_timeout` after a later one | A longer wait makes each event with a dropped fragment miss the latency limit | `ReadoutRace.UseFragmentThatIsReorderedBeyondGapTimeout` |
| X16: an alarm takes up to 2 s | A silent node takes 3 s, and a silent standby 6 s. A storage node and an etcd member that were killed and restarted empty had an alarm within 0.2 s | `kReportTimeout` also decides whether a node counts in a retirement | `StorageAlarmsTest.report_node_that_is_silent_for_two_seconds` |
| X29: a source is down after `source_timeout` | It takes 0.5 s more, counted from the eighth outstanding fragment | At a low rate, one dropped fragment would hold the trigger | `SourceFailureRace.DeclareSilentSourceDownAfterSourceTimeout` |
| X31: a readout stall of 500 ms costs no dead time | In the farm simulator it costs none at `sigma` 0.3, 0.21 s at 0.5, and 0.33 s at 1 | Buffers would grow up to threefold. More credit without them could overflow | `test_readout_stall_of_500_ms_costs_no_dead_time` |
| X37: a standby takes over after `failover_timeout` | It waits 300 ms with 1,500 filters, and four times as long between runs | A large farm could replace each new manager during its takeover | `LogReplicaTest.take_over_after_failover_timeout_in_a_large_farm` |
