# Transport variants

The product pulls directly: small responses as UDP datagrams, and large ones over TCP with `sendfile`.

## Small blocks: datagrams

**Problem.** A busy farm needs blocks of 2 to 6 events, so the cost of one request and its 10 kB response
limits every readout and filter. Over TCP it was 40 to 50 us of CPU time.

**Roofline.** What one such request needs, when a filter pulls 17 blocks a second and so cannot merge any:

| | TCP | Datagrams | Least possible |
|---|---|---|---|
| System calls of the filter | 3: `send`, and two `recv` | 1/16: `sendmmsg` and `recvmmsg` of 32 | 0 |
| System calls of a busy readout | 2 | 1 and 1/32 | 0 |
| Packets at an MTU of 9,000 | 4 or 5, with acknowledgements | 3 | 3 |
| Sockets that a filter touches for a block | 400 | 1 | 1 |
| Wake-ups of an idle readout | 1 | 1 | 1 |
| Passes over the bytes | 2 copies and a checksum | 3 copies and a checksum | 1 checksum |

**Prototype.** `bench/prototypes/pull_variants` (`--datagram-size`, `--send`, `--block-rate`), in us of CPU time for one
response, sender + receiver, kernel included. These are the 1 s runs of the third of three rounds on a
32-core virtual machine. Its host was busy during the first two: those agree in the first and third columns
where the machine got its cores, but in the second column one of them had TCP ahead.

| Variant | 400 x 32, 4 events, saturated | 400 x 15, 20 blocks/s each | 4 x 1,500, 17 blocks/s each | 400 x 32, 64 events, saturated |
|---|---|---|---|---|
| TCP, `send` and `sendfile` | 28 + 23 | 34 + 25 | 26 + 40 | **127 + 122** |
| TCP, one copying call | 25 + 23 | 30 + 25 | 25 + 40 | 210 + 130 |
| The same with io_uring on both sides | 28 + 14 | 36 + 21 | Did not run | 235 + 126 |
| UDP, 8,972 B, GSO and GRO | **21 + 18** | **29 + 18** | **18 + 29** | 196 + 164 |
| UDP, 1,472 B, GSO and GRO | 21 + 18 | 30 + 17 | 18 + 28 | 202 + 157 |
| UDP, 1,472 B, no offload | 51 + 23 | 62 + 26 | 47 + 42 | 667 + 232 |

I expected datagrams to halve the cost. They save 14% to 28%, because waking a process and switching to it
were 40% of a profile, whatever the protocol. io_uring saves the receiver's system calls, but not TCP's
processing. At 64 events the sender's copy outweighs everything, so the product chooses by size. The
limit of 32 kB is interpolated, not measured. Datagrams have a second gain that decided the matter: their
losses are exactly known ([incast.md](incast.md)).

**In the product,** `reference.toml` saturated at 4 events per block, 7 s runs in one sitting, in which
a bare TCP pull moved 5.9 GB/s:

| | GB/s |
|---|---|
| cbf6d5c | 3.1 |
| The new scheduler and puller, TCP only, with a 4 MB window | 4.4 |
| With datagrams | 5.8 |

The goal of 2.5 times the bare pull is out of reach: the prototype, which does nothing else, reaches 1.3. At
production duty on an idle machine there is no gain at all: a readout takes 0.52 core against 0.51, and a
filter 0.25 against 0.19. Half of the filter's time is then the interrupts that wake idle virtual CPUs. I did
not find why the older build paid less for them.

| Step | Effect |
|---|---|
| `std::ranges::copy` of constant bytes is a loop over single bytes in GCC 12 at `-O2`. I had taken its place in the profile for cache misses | 8% of all busy time at 4 events, until it became `memcpy` |
| Coalescing the readouts' wake-ups for 4 ms | +8% when saturated. Off: even 250 us cost `incast.toml` 7% in one run, and the gain needs many readouts on one core |
| A fixed window of 4 MB instead of the adaptive one | +4%, within noise |

Not built: reassembly in the transport, which is simpler for the roles but cannot tell the window how much was
lost; IP fragmentation, for the same reason; and an HMAC on each datagram, since the TCP frames have none
either. The 600,000 connections stay. Idle, they cost no CPU time, and they authenticate the session, report a
peer's exit, and carry what datagrams cannot.

**Memory that the kernel still sends.** Readouts now release and move fragments by event, so a page that
`sendfile` has queued can change under an undecided event. Pinning pages until the acknowledgement would cost a
system call per response, and let a dead filter hold buffers. Instead no first response counts as evidence,
and a repetition is copied. The simulator overwrites responses that are sent by reference, and finds a planted
violation of this rule in 5 of the first 166 seeds.

## The manager: I/O threads

At 100,000 blocks a second, one thread decided 85,000 and fell behind. About three quarters of the time is TCP's
processing, which io_uring or larger batches would leave on that thread, so I did not build those. With three
I/O threads it decides all, on 2.2 cores. The scheduler stays single-threaded: a thread takes over a connection
after its handshake, and exchanges frames in batches every 500 us. Small clusters have no such threads.

## Large blocks over TCP

`bench/prototypes/pull_variants` measures the alternatives
without the rest of the system: 400 senders and 32 receivers on loopback, 2.5 kB fragments, a 4 MiB
window, and the same work for each byte (write, CRC32C, `sendfile`, receive, CRC32C).

```sh
build/bin/pull_variants --events 16 --seconds 2 --receive uring
```

| Option | What changes |
|---|---|
| `--receive epoll` | Nothing: one `send` per request, a short `recv` for the header, then the rest |
| `--receive epoll-lowat` | `SO_RCVLOWAT` is the response size. It is set once, which the product could not do |
| `--receive uring` | One `io_uring_enter` submits all requests, and one `MSG_WAITALL` receive for each |
| `--receive uring-multishot` | Batched requests, and multishot receives into provided buffers |
| `--uring-requests` | Senders read requests by multishot receive |
| `--group-size 10` | Two stages: 40 concentrators pull 128 events at a time from 10 senders each, and serve super-fragments |

### Results

Three rounds of 2 s runs on a shared 32-core virtual machine; each cell lists the rounds in order.
epoll ran first and last in each round, and its cells are the mean (in the third round at 16 events,
the first run). Other work took up to half of the cores, mostly during the first two rounds at 64
events, so CPU time per GB is the more reliable figure. One more round was discarded because it
got only 7 to 13 cores.

| Variant | 16 events: GB/s | CPU s/GB | 64 events: GB/s | CPU s/GB |
|---|---|---|---|---|
| epoll | 19.2, 17.8, 19.9 | 1.51, 1.66, 1.53 | 18.7, 23.3, 28.4 | 0.94, 1.05, 0.95 |
| `SO_RCVLOWAT` | 16.7, 14.0, 16.4 | 1.48, 1.53, 1.35 | 17.0, 18.5, 24.8 | 0.93, 1.07, 0.99 |
| io_uring, batched | 20.7, 20.7, 20.8 | 1.36, 1.43, 1.34 | 21.9, 16.8, 28.8 | 0.97, 1.15, 1.02 |
| io_uring, multishot | 22.4, 21.9, 21.3 | 1.30, 1.38, 1.29 | 22.4, 20.3, 25.5 | 0.96, 1.16, 1.01 |
| io_uring in senders | 18.4, 19.9, 19.9 | 1.61, 1.55, 1.46 | 28.5, 21.8, 29.7 | 0.94, 1.19, 0.96 |
| Two stages | 14.3, 16.5, 17.6 | 1.46, 1.64, 1.36 | 13.2, 12.0, 15.1 | 1.45, 1.60, 1.57 |

### Decisions

- **io_uring in the receiver gains at 16 events and not at 64.** At 16, batching saved 10% to 14% of
  the CPU time per byte, and multishot 14% to 17%. At 64, both cost 2% to 10% more. The product keeps
  epoll: its highest rates come from large blocks. Both variants also have an advantage here that the
  product would lack. The batched one knows each response's size before its header. The multishot one
  verifies bytes wherever they land, while a selection needs contiguous fragments, which would cost a
  copy. No variant was run with wake-up coalescing, which
  removes some of the same cost in the product.
- **io_uring in the sender** has no consistent effect. It replaces two cheap calls; the response
  still takes `send` and `sendfile`.
- **`SO_RCVLOWAT`** lowered the rate in all six comparisons. It saved 2% to 12% of the CPU time per
  byte at 16 events, but fewer cores were busy. The reason was not investigated.
- **Two stages** cost about 1.5 CPU s/GB at either block size, because every byte crosses two sockets.
  That equals direct pull at 16 events and is 50% to 65% worse at 64. It should win only below 16
  events per block, which was not measured, and it would add a role that can fail. The concentrators
  here block while they refill, so their GB/s is a lower bound.
