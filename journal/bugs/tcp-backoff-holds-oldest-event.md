# TCP's backoff holds the oldest events behind a slow link

- **Found by** a tester (model), limits part. Script: `limits/tcp_backoff_holds_oldest_event_behind_slow_link`.
- **Showed as** events without an outcome for the whole overload, while newer ones committed: 20 s in the simulator, where the buffers drain in 4 s.
- **Cause.** A request went to TCP after four losses, or because its late source was asked for a whole block of over 64 kB. The response waited in the readout's backoff.
  Echoes arrived, so the filter neither repeated it nor reported the readout.

**Fix.** A response on the connection is lost, like any other, once echoes have overtaken it for 200 ms plus two echo times without a byte arriving. The filter asks again
as datagrams, and keeps to datagrams while over a fifth of that source's responses are lost. The connection stays open, and its late response is discarded.
A first guess, that more losses before the change to TCP would suffice, only made the long builds rarer.

**Tests.** `FragmentPullerTest.repeat_response_that_waits_in_backoff_of_connection_as_datagrams`; `test_readout_limits.py`, `dropping_link_0.5-oldest_event`.

**Cost.** Such a response crosses the link twice, and has two buffers until its block ends. A repetition after a bad checksum still waits for the connection.
