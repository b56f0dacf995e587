# A subscriber yields the events of another cluster

- **Found by** a tester (model), clients part. Script: `exports/subscriber_reads_other_cluster`.
- **Showed as** events of a test stand, for a subscriber that named the directory of a stopped cluster with the same ports.
- **Cause.** The C++ clients send `Talvik-Cluster`, but the Python client is a second implementation, which had not got that header.
- **Fix.** It sends the header if it was given a cluster file. The answer 421 counts as no answer, as if the port were closed. A URL names no cluster.
- **Test.** `test_yield_no_event_of_another_cluster_on_the_same_ports`.
- **Cost.** None.
