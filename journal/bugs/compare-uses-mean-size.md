# `talvik compare` gave each event the mean size of its batch

- **Found by** a tester (model). Script: `compare_gives_wrong_data_rate_for_paths`.
- **Showed as** data rates that were pulled towards the mean, for paths that select by size.
- **Cause.** The ledger had only the sum of a batch's payloads.
- **Fix.** It records the size of each whole event of a batch that has products or mixes paths. For such batches of an older run, the rate is `null`.
- **Rejected or left.** Reading the events would take hours for a long original, and fail for a pruned one. A sample of them would miss the rare paths.
  The first fix recorded every size, which cost a farm that etcd limits 6% of its rate in the farm simulator.
- **Test.** `test_give_the_data_rate_of_paths_that_select_by_size`.
- **Cost.** 4 bytes in the ledger for each such event. The rate now includes products and padding.
