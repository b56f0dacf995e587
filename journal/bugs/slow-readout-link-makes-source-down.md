# A slow link of a readout in a large farm makes its source down

- **Found by** a tester (model): `slow_readout_link_of_large_farm_loses_fragments`.
- **Showed as** 2,088 incomplete events after a link fell to 10 Mbit/s under 400 filters, with a host queue that drops nothing.
- **Cause.** The responses filled that queue with about 25 s of data, and the acknowledgements waited behind them. Every filter closed its connection after 1.5 s, so the kernel discarded the
  responses that did arrive. No new handshake passed the queue. Nobody heard the readout, although its link was full.
- **Fix.** A filter that awaits an answer leaves a stalled connection open, for up to 120 s, and dials beside it. It closes the old connection only if that dial is answered first. On a slow link the
  old acknowledgements come first. After a partition the dial does, so the recovery is as fast as before. Any part of a response now counts as contact.
- **Rejected, by reasoning.** The answer to a dial as evidence arrives only after the whole queue. A closed socket that lingers as a witness would show that the readout works, but discard its responses.
  A longer user timeout alone would prolong each partition by TCP's backoff.
- **Not done.** Nothing bounds what all filters together request from one readout, so the queue is as long as before. It now costs dead time, and no fragment. A queue of over 120 s would still make the source down.
- **Tests.** `TcpTransportTest.receive_response_of_a_readout_that_acknowledges_nothing_for_seconds` and `ContactProberTest.count_part_of_response_as_contact` failed before.
  `replace_stalled_connection_to_a_readout_that_answers_a_dial` guards the recovery.
- **Cost.** One `getsockopt` every 250 ms for each connection on which nothing has arrived since the last request. In a partition, a busy filter finds the readout silent instead of disconnected.
