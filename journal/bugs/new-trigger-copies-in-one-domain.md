# A retirement accepts two copies of the trigger record in one failure domain

- **Found by** a tester (model), mounts part, by reading. It has no script, and was not reproduced on a cluster.
- **Cause.** `is_trigger_record_replaced` counted nodes. If only two nodes of one domain had fetched a retired node's trigger files, its disk was
  reported as empty.
- **Fix.** The copies must be in two domains, as those of a batch.
- **Test.** `replace_retired_copy_only_in_two_failure_domains`.
- **Cost.** A retirement also waits for a node of a second domain.
