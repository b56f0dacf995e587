# The supervisors of many hosts block the manager's API after `talvik up`

- **Found by** a model, on 188 machines with 1,900 nodes, in 6 of 7 cold starts.
- **Showed as** "no response" to `ctl start` and `status` for over 30 s, and then two or three failovers in 20 s and 10 to 20% dead time.
- **Cause.** To learn whether `[selection]` was edited, 103 supervisors each asked for `nodes=all`, 1 MB of JSON, every 500 ms. Their first attempt timed out after 300 ms, and they repeated it. All 16 threads of the API serialized answers that nobody awaited, so no poll succeeded and none ended. `down` and `reload` polled alike, and while no manager was active, each host made up to 150 connections a second.
- **Fix in the supervisors.** Each asks for the least detail that its task needs: the summary after `up`, and `nodes=map` in a reload. A host that can stop at once asks for nothing. The interval grows with the number of hosts and is partly random, so that all hosts together ask for at most 100 summaries or 40,000 node reports a second. Retries and commands follow the same interval. The managers' own hosts keep 500 ms, because a reload applies the selection there. The first attempt's timeout grows with the number of nodes.
- **Fix in the manager.** It builds one document of each detail at a time, idles for as long as that took, and gives it to all requests that arrived before the build began. 16 requests of each detail may wait or be sent; further ones get 429. These have threads of their own.
- **Also.** A longer interval means an older status. So each change of what the supervisor waits for drops the status: a stop, a readout's claim on its buffer, a readout's end.
- **Rejected.** A cache with a lifetime, because an answer may not be older than its request. 503 instead of 429, because a client then asks every standby.
- **Tests.** `ControlServerTest.serve_commands_while_node_details_are_not_read`, `SharedResultTest` and `PollPlanTest`.
- **Cost.** With 188 hosts, a host without a manager sees a change after up to 3 s in `down`, 6 s in `reload`, and 13 s if it waits for its new filters. At that size, `down` does not count the progress of a raw tail against its timeout. A manager has 32 more threads.
