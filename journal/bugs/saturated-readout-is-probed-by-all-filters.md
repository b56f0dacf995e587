# A saturated readout falls silent, and all filters probe it

- **Found by** a tester (model), limits part. Script: `limits/starved_readout_serves_probes_instead_of_requests`. With slot pools, the [overload matrix](../readout-overload.md) showed this form of it.
- **Showed as** seconds without an outcome. With 0.15% of a core, a readout sent only echoes for 16 s, and the farm decided 9% of its capacity.
- **Cause.** The readout answered a whole batch of requests before it sent a report. After 1 s of silence the manager has all 1,500 filters probe it. An echo on the connection
  could also overtake the queued datagrams, so that filters gave up their paths.

**Fix.** After 40 ms without a call of `advance`, `RequestServer` queues requests and probes, of both transports and all sources of its process. Each call then answers about 320 events' worth, in order.

| Attempt | Goodput at production's tenth, six seeds |
|---|---|
| Only [larger blocks](saturated-readout-gets-small-blocks.md) | 66 to 89%. The first seed passed by luck: larger blocks make a batch longer |
| A number of messages that follows the length of the last turn | 85 to 86%. It grew on cheap probes, and then met large requests |
| 768 events | 86 to 88%. With 0.15% of a core, such a turn could still exceed 1 s |
| **320 events** | 86 to 88%, with two seeds |

With 0.15% of a core, the farm now decides about two thirds of the capacity. The readout's reports take much of the rest.

**Tests.** `test_starved_readout_serves_requests_instead_of_probes`; `RequestServerTest.queue_messages_in_order_if_requests_delay_the_reports`.

**Cost.** One reading of the clock for each received datagram.
