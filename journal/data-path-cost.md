# The cost of a response on one host, incast at MTU 1,500, and the puller's constants

## Problem

At 5989814, `reference.toml` had a p99.9 of 559 ms at 12 kHz, and its readouts took 60% more processor time than
at cbf6d5c. `incast.toml` kept 76% of its ports at an MTU of 1,500. The puller had 37 constants.

Two kinds of 32-vCPU machine gave the figures. "Family 25" ran nothing else, and its socket roofline read 14.4 to
17.2 GB/s. "Family 26" was also compiling, and read 21.5 and 29.5 GB/s.

## Roofline

A profile at 16 kHz on family 26, in blocks of 91 events, so 70,000 responses of 230 kB a second:

| Work | Cores | Grows with |
|---|--:|---|
| The source writes the fragments | 1.6 | Bytes |
| The filter copies them from the socket | 1.7 | Bytes |
| It verifies their checksums | 0.7 | Bytes |
| The selection reads them | 1.2 | Bytes |
| `sendfile`, with both ends of TCP | 5.3 | Packets: 13.7 for a response, where 6 would do |
| The readout's other code | 3.2 | Wake-ups |
| The readout's `epoll_wait`, context switches and small messages | 1.5 | Wake-ups |
| The filter's requests, half of it the interrupt that wakes a readout | 1.1 | Requests |
| The rest of the filter | 1.0 | Requests |

The four passes over the data take 0.33 s/GB, and everything 1.08. The socket roofline takes 1.08 s/GB at 29.5 GB/s.
I expected a slow function in the readout. There is none: a `clock_gettime` stub has as many samples as the
fragment index. A readout shares its core with twelve others and a filter, and meets cold caches at each of its 200
wake-ups a second. cbf6d5c woke less often, because it coalesced wake-ups where all nodes had one address.

## Processor time, one change at a time

Four quarter-size clusters ran at once on family 26, each on eight cores, at 16 kHz in blocks of 96. Equal variants
differ by up to 4%, so only the counts are exact.

| Change | Effect | Kept |
|---|---|---|
| The filter clears `TCP_QUICKACK` before a request. Linux otherwise acknowledges each segment after an idle period | 18% fewer segments; 1,800 spurious retransmissions instead of 10,500; 1% to 6% off the readouts | Yes |
| `TCP_CORK` around `sendfile` | 9% fewer segments alone, 4% with the above, and no less time | No |
| No keepalive after a recent response, `-fno-semantic-interposition -fno-plt`, and one `reserve` | Together about 4% off the readouts, in 4 of 4 comparable pairs; not measured apart | Yes |
| Rings instead of three `std::deque`s, and a scalar CRC for headers | The share of user time in a readout went from 34.4% to 33.8%, within noise | No |
| The heap in huge pages; no address randomization | Nothing | No |
| `readout.coalescing_interval` of 12 and 20 ms | 6% and 24% off the readouts. Nothing at saturation, where wake-ups merge by themselves | Still off: a 64 kB window cannot afford it |

## The fault that mattered: datagrams on a busy host

I had not suspected the choice of protocol. A fixed window of 64 MB, meant as a control, sent a quarter of the TCP
segments and took a third more readout time. On family 25 at 0.75 of the roofline, two of its three runs had dead time.

A round trip of 250 us or more selects datagrams, and the filter took the least *response* time for it. On a busy
host that includes the wait for a core. The filter then pulled 240 kB responses as datagrams, which made the host
busier. The default window did the same whenever other work loaded the host at the start.

| Option | Result |
|---|---|
| Hysteresis: once short, a path stays so up to 1 ms | It fails if the first responses are slow, as in 2 of 6 clusters on the loaded host |
| The kernel's `tcpi_min_rtt`, which the handshake sets without either process | Chosen. It follows a path that becomes longer only after 5 minutes |

The log of late builds also showed large datagram responses beside a short round trip. One way there is a false stall:
a filter with 400 readable sockets reads an echo before a response that has already arrived. It now reads that
connection first. I did not measure this by itself.

## Weights and cores

| Readouts' nice value, filters at 1 | Saturated, GB/s | At 0.75 of the roofline: the worst second's p99.9 after the first two, ms |
|---|---|---|
| **5** | 8.7, 8.5, 9.9 | 147, 137, 157 |
| 12, so that a core's readouts weigh as much as its filter | 11.8, 11.8, 12.4 | 948, 209, 768 |
| 19 | | 430, 293, 327 |

Family 25; the runs at nice 12 took 12 s and the others 7 s, which favours those. I made 12 the default after the first column, which had much steal time, and took it back after the second.
The likely cause is that a filter that keeps its core delays twelve readouts, for which all other filters wait.

The eight large sources shared cores 0 to 7 with twelve readouts each. Cores are now balanced by size; that was not
measured alone.

## Result: close to 0.75 of the roofline, but not rated

6972bb8 on family 25, which also has the scheduler's new build window. No run at 0.75 or 0.85 had dead time.

| Offered, of rooflines of 18.0, 17.9 and 17.2 GB/s | Run, s | p99.9, ms | Of accepted events, ms | Events per block |
|--:|--:|---|---|---|
| 0.75 | 60 | 299, 225, 261 | 348, 284, 322 | 103, 107, 93 |
| 0.85 | 10 | 339, 258, 365 | 462, 285, 460 | 89, 88, 82 |

Offered 1.5, it builds 0.83, 0.88 and 0.89 of the roofline after the first second. At 0.75 about nine cores are idle.
The first second was late in all three runs, and so were a few others. Blocks shrink as the load rises, which raises it further.

In the first second on family 26, the longest builds waited for windows of 7 to 14 MB, whose growth the limit of 5 ms
had stopped. I therefore let TCP responses enlarge a window above 2 MB whatever their delay. It won 5 of 12 alternating
pairs of 2 s runs, on a host whose speed varied widely, and was dropped. It deserves a quiet machine.

## Incast at an MTU of 1,500

The simulator kept the ports 98% busy, so the window's rules were not the cause. With real processes, a readout
carries each packet through the emulated switch in its own system call, and over a third of its time is that
switch's timer and lock. Sending one response takes about as long as the port needs for its whole queue.

| Family 25, three runs | Payload, GB/s |
|---|---|
| 5989814, the one run without steal time; over the whole run | 0.37 |
| Bytes leave the window as they arrive, not with their response's end (0.384 to 0.392 by itself, on family 26) | 0.407, 0.411, 0.409 |
| The same with a 4 MB queue and a fixed window, so without any drop | 0.410, 0.424, 0.383 |
| The same as row 2, without pinning. **Chosen** | 0.435, 0.433, 0.433 |

Pinning made two sending readouts, or one and a filter, wait for one core beside sixteen idle ones. The launcher now
pins only if most cores have a filter. Requests of an eighth of the window instead of a quarter gained nothing.

Headers leave 0.458 GB/s, so 90% as payload would need ports that are 98% busy. A shorter response header would add
at most 1.4%, and was not built.

## Constants

The count of named constants in the puller's six classes went from 37 (38 with the rule on reordering) to 31.
The faster growth after congestion then added one.
`PathEstimator` now holds every observation of the path, with one lifetime instead of four. Three more were
duplicates. That is tidier, but it is not a new model. I removed each of the following in the simulator, against the
unit tests and seven scenarios of incast, an uplink and loss:

| Removed | Result |
|---|---|
| Probe tokens for responses | No change. Deleted |
| The allowance of up to 1 s for a lagging source, cut to 100 ms | No change there, but a busy readout of 400 filters no longer recovered from a pause: a median of 606 to 956 ms instead of 17 |
| The hold after congestion | 4 to 20 times the drops in incast |
| The timeout's 64 samples and the unloaded time's 8, both set to 16 | p99.9 at 1% loss of 109 and 157 ms instead of 83 and 139 |
| The pacer's allowance for a late timer | No change, but simulated timers are not late. Kept |
| The start rate on long paths | No change in these scenarios, which do not time a long path's first block. Kept |

Still open: with a 20 ms round trip, 128 kB queues and 100 kB fragments, the first two seconds of a run build under a
quarter of half the links' rate.
