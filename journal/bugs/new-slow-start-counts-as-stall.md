# The start of the etcd members counted as a stall

- **Found by** a CI run: `test_complete_seeding_that_takes_longer_than_the_stall_timeout` failed once with etcd 3.5.
- **Showed as** a seed member that stopped before its first commit. With syncs of 200 ms, 1 of 35 bootstraps did the same.
- **Cause.** The members start one after another, and the stall timeout ran from the first one's launch. In that bootstrap the starts
  took 4.6 s of the 10 s. If the starts alone exceeded the timeout, no cluster ever formed, because the level rises only once all members run.

**Fix.** The timeout restarts when a further member has started, and once more when the member's own etcd has begun to serve clients.
A generation has a finite number of such steps, so a real stall still ends.

**Test.** `test_form_cluster_whose_starts_together_exceed_the_stall_timeout`.

**Cost.** A new generation that elects a leader and then stalls before it is seeded stops after two timeouts instead of one.

**Not reproduced.** `test_interrupted_rejoin_keeps_the_old_directory` hung once at a load of 180, and left no logs. It then passed about 510 times with etcd 3.4
and 3.5: 280 on two overloaded cores, and 230 with random pauses of up to 1.3 s. By reading, a stall of 5 s would cause a cold start instead of the rejoin
for which the test waits. That is a guess, so the test is unchanged.
