# Connecting 600,000 pairs

**Problem.** 400 readouts on 26 two-core machines and 1,500 filters on 50 never connected. Such a machine
carries about 35,000 packets a second. One with 15 readouts stayed at 2,000 of its 22,500 connections, and
one filter machine dialed 940,000 times for its 12,000. Every filter dialed all 400 readouts at once, gave up
after 250 ms, and dialed again. Once the queue was longer than 250 ms, every answer went to a closed socket.

## Roofline

| Packets of one connection | Before | Now |
|---|---|---|
| SYN, SYN-ACK | 2 | 2 |
| Four `Hello` messages; the last carries the datagram offer | 4 | 4 |
| Path test and its answer | 2 | 2 |
| Bare acknowledgements | About 4 | 1 |

An uncongested restart measured 9.2 packets per connection, and 12.5 before. So 22,500 need 5.9 s of such a
machine, and needed 8 s before. So the count was never the cause; the repetition was. A connection takes
about 4 kB of kernel memory at each end (90 MB on that machine), and 0.8 ms of CPU time for both ends and the
emulated router together, with a flat profile.

## Method

`bench/emulation/measure_connecting.py` runs one process with the real transport for each node. Each machine is a network
namespace, with a token bucket of 17,500 packets a second and a queue of 1,000 packets in each direction. There
is no propagation delay. The hardest case is one readout machine that all 1,500 filters dial, because nothing
else dilutes them. That is also the end of any start in which one machine is late:

```sh
unshare --net bench/emulation/measure_connecting.py --readouts 15 --readout-machines 1 --filter-machines 10
```

Each figure is one run on a 32-core host with much other load. Dials and retransmissions are of all machines.

| Variant | All 22,530 connected after | Dials | Retransmissions |
|---|---|--:|--:|
| 92b5397 | Not in 25 s; 18,994 by then | 189,162 | 250,307 |
| **Chosen:** one dial in flight per filter | 7.9 s; another run 8.4 s | 29,837 | 9,272 |
| Two in flight | 12.7 s | 35,521 | 36,310 |
| 32 in flight | 21.8 s | 67,358 | 154,225 |
| With the backoff and budget of a small cluster | 8.0 s | 38,157 | 40,033 |
| Without delayed acknowledgements | 9.0 s | 35,682 | 55,587 |

The window is what makes the start converge. The budget matters while a peer is down:

| One readout on its machine, 1,500 filters | 92b5397 | Now |
|---|--:|--:|
| Packets a second at its machine, in the 3 s after it is killed | 30,153 | 12,572 |
| From its restart until all filters are connected | 0.71 s | 0.65 s |
| Packets a second at an idle manager | 3,217 | 390 |

The whole topology did not finish on this host, which ran out of CPU time: 420,567 of 600,800 connections in
40 s, with 318 retransmissions. With 100 filters, all 400 readouts were connected in 3.4 s.

## Decisions

- **The limits follow from the number of dialers.** One filter cannot measure a congestion to which it adds a
  1,500th, but it knows how many filters there are. All of them together keep about 1,024 dials in flight, and
  make 5,000 retries a second. I first guessed 2,048, which overflowed the queue.
- **A retry does not cancel the first dial.** A longer timeout would have cured the collapse too, but TCP
  repeats a lost SYN only after 1 s, so a brief partition would have lasted that long. Now the first dial stays
  open for 20 s, and each retry replaces only the previous retry. This also replaced the readouts' 15 special
  short dials. The 20 s are counted in checks, so a paused process loses one.
- **First dials are free.** If they drew on the budget, 384 masked readouts would keep a filter from the other
  16 for two minutes.
- **A successful retry frees two more,** those of the nearest unreachable indices. At 3.3 retries a second,
  filters that start before the readouts would otherwise need two minutes. In turn, a restarted readout among
  100 dead ones would wait 30 s, so retries are shared in inverse proportion to the length of the outage.
- **The handshake keeps its four messages.** If the listener spoke first, three would do, but the
  acknowledgement of the SYN-ACK would then be a packet of its own.

## Connections that only one side has

The first version stopped at 22,330 of 22,530 with an idle network, and a restart stopped at 8,759.
`ss` showed that the filters had every connection. The readout had given up on the last
`Hello`, or on its FIN, after 1.5 s of losses, and an idle filter sends nothing that would reveal that. A run
would have repaired it, but the status would have called those filters ready.

The readout's end now waits 30 s. After a kill, 22,500 FINs at once still left 816 such connections. TCP
keepalive is no cure: with a user timeout of 1.5 s, one lost probe closes a healthy connection. So a filter sends
an empty frame, which TCP retransmits. At 5,000 a second for the farm, the one machine above got 5,700 idle
packets a second. The limit is now 12.5 frames a second for each readout, which by calculation is 375 packets
there, and checks each connection of the whole farm every two minutes.

## UDP limits

Linux 6.1 returns EIO for `UDP_SEGMENT` on a device without checksum offload (`udp_send_skb`). The socket
dropped such a response like any other failed send. It now splits its queue into single datagrams at the first
EIO, and stays that way. A receive buffer below 2 MiB and a fallback to TCP are alarms, because nobody reads
1,900 logs.
