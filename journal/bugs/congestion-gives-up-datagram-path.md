# Congestion makes filters give up their datagram paths

- **Found by** a tester (model), limits part. Script: `limits/path_tests_fill_slow_readout_link`.
- **Showed as** path tests on 80% of a slow link with b35095bc (8% with slot pools), and the alarm `tcp_fallback`, whose advice is to fix a firewall.
- **Cause.** Four losses of one request counted as a fallen MTU. The filter then used TCP, and asked for padded tests outside every budget.

## Fix

| Option | Paths given up in 20 s, dropping link at a tenth |
|---|---|
| Four losses | 3,498 |
| 16 losses | Still many: at the start of an overload, 90% of the responses are lost |
| 16 losses, and then a TCP response that no echo overtakes | 119. A short response passes by luck |
| Eight such responses in a row, without a large datagram between them | 0, but 1 or 2 with other seeds. TCP's first retransmission can precede the echo |
| **The same, and only while echoes meet no queue** | 0 with each of the seeds that were tried |

`BlackHoleDetector` has that rule. It counts for each source, because a hedge may cancel each request before its own count is reached.

**Tests.** `test_limited_readout_keeps_its_datagram_paths`; `FragmentPullerTest.keep_datagram_path_if_full_queue_also_stalls_connection`, `keep_datagram_path_if_full_queue_delays_echoes` and
`test_datagram_path_if_only_connection_carries_payloads`.

**Cost.** If an MTU really falls during a run, a filter's first request takes about 1 s instead of four short timeouts.
