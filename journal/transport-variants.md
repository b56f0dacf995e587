# Transport variants

The product pulls directly, with epoll and `sendfile`. `bench/pull_variants` measures the alternatives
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

## Results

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

## Decisions

- **io_uring in the receiver gains at 16 events and not at 64.** At 16, batching saved 10% to 14% of
  the CPU time per byte, and multishot 14% to 17%. At 64, both cost 2% to 10% more. The product keeps
  epoll: its highest rates come from large blocks. Both variants also have an advantage here that the
  product would lack. The batched one knows each response's size before its header. The multishot one
  verifies bytes wherever they land, while a selection needs contiguous fragments, which would cost a
  copy. io_uring is the first thing to try for a farm with small blocks, where the filter
  [misses its CPU target](../docs/capacity.md). No variant was run with wake-up coalescing, which
  removes some of the same cost in the product.
- **io_uring in the sender** has no consistent effect. It replaces two cheap calls; the response
  still takes `send` and `sendfile`.
- **`SO_RCVLOWAT`** lowered the rate in all six comparisons. It saved 2% to 12% of the CPU time per
  byte at 16 events, but fewer cores were busy. The reason was not investigated.
- **Two stages** cost about 1.5 CPU s/GB at either block size, because every byte crosses two sockets.
  That equals direct pull at 16 events and is 50% to 65% worse at 64. It should win only below 16
  events per block, which was not measured, and it would add a role that can fail. The concentrators
  here block while they refill, so their GB/s is a lower bound.
