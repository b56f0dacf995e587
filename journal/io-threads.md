# Payload leaves the role's thread

## Problem

At 35c09291 a node received, verified and sent all payload on the thread of its role, and stopped near one TCP stream:
2.6 GB/s for a filter, and 1.4 to 3 GB/s for an overloaded readout. A prototype of bare sockets with checksums moved 9.8 and
11.2 GB/s over four streams, at 0.30 to 0.33 s/GB in the receiver.

All figures here are from a 32-vCPU Xeon virtual machine that was compiling and simulating at the same time, with 85 to 100% of its
processors busy. Its threads waited for a processor up to four times as long as they ran. **So the rates are lower bounds, and
only the processor times compare well.** Most figures have two runs, not three. The scenarios are `bench/rates/one_filter.toml` and `one_readout.toml`.

## Three faults

| Fault | Fix | By itself |
|---|---|---|
| ISA-L 2.30 returns from its AVX-512 checksum without `vzeroupper` | The instruction follows each call | 2,500 B in cache, with one SSE operation between calls: 11.2, 11.2, 11.2 before, and 38.5, 43.0, 42.9 GB/s after |
| `FrameWriter` copied what the socket did not take, and copied it again to send it | The backlog holds references to the readout's buffer. The filter already detects memory that was reused meanwhile, as it must for `sendfile` | Not measured apart from the threads. An overloaded readout, with its source: 0.31 and 0.50 before, 0.22 and 0.21 s/GB after |
| The synthetic source read each fragment with a jet back from memory for a second checksum. With one source that is nearly every fragment, and was 26% of the readout's time | A CRC is linear, so the source corrects it from the 8 changed bytes | The readout: 0.22 and 0.20 before, 0.16 and 0.14 s/GB after |

## Options for the threads

| Option | Verdict |
|---|---|
| Each thread owns some connections, as the manager's do | Only the role can name a payload's buffer, so each frame needs a round trip between threads anyway. Small frames would pay it too, and fixed shares balance badly. Not built |
| The role's thread forks over the ready sockets, and joins | It has no shared state, but one descheduled thread stalls the node. Not built for sockets |
| **The role's thread keeps the connection, and delegates one large payload at a time** | Chosen. Framing, order and all calls of the role stay where they were, and the simulators need no change |

The threads share one epoll set with `EPOLLONESHOT`. A delegation is one `epoll_ctl`, any idle thread takes any ready socket, and no scheduler
is needed. Closing a connection waits for its running step, so a role may free a buffer after `disconnect`, as before.

A receiver reads 256 kB at a time, and runs the role's `PayloadVerifier`, a pure function, while those bytes are in its cache. The role skips the
checksums of the verified prefix, and checks everything else. After a bad record the verifier stops, so the role alone decides what is corrupt.

The load is counted in bytes, not in busy time. On a starved host every thread looks busy, and more threads would make that worse.

## Results

Overloaded, in alternating runs of 4 s, with the selection keeping nothing:

| | 35c09291, GB/s | Threads, GB/s | Node's s/GB, before and after |
|---|---|---|---|
| One filter, 4 x 250 kB | 2.61, 2.62 | 6.40, 5.79 | 0.35, 0.32; 0.27, 0.28 |
| One readout, 25 kB | 2.99, 1.69 | 4.13, 3.58 | See above |

With 85% of the host busy, single runs gave 8.3 GB/s for the filter and 5.2 GB/s for the readout. No thread of the filter used more than 0.28 core then.
The goal of 10 GB/s was not seen on this host. A storage node stored 2.75 GB/s in tmpfs with 0.16 core on its role's thread; its writers
used 1.2 cores. One pair of runs of `reference.toml` at 20 kHz built 19.3 GB/s before and 18.8 after, both without dead time. Its readouts took
11.6 and 11.8 cores, and its filters 11.5 and 9.3.

## What failed, and wrong guesses

- **The window.** Late builds of the overloaded readout named the window, so I suspected it. It was at its maximum of 64 MiB, and the readout's thread
  was the limit. A fixed window of 16 MB gave 6.9 GB/s against 5.3 in one pair of runs, but a single second made that difference. I changed no rule of the window.
- **The source's threads** fork and join within one read, because the plug-in contract lets a read return 0 only if no input is left. On the loaded
  host the readout's thread spent a quarter of its time waiting for a descheduled helper. A source that fills several lent buffers ahead would avoid that. It was not built.
- **Copying a payload for a thread.** For `Delivery::kCopy` I first copied the payload to the heap and delegated the copy. With 1 MB in 400 parts, the sender's thread
  then took 0.53, 0.48 and 0.41 s/GB, against 0.48, 0.48 and 0.47 when it wrote to the socket itself, and the rate fell by 8 to 21%. It now writes such a payload itself. Only a borrowed
  or referenced payload gains, so the filters of a pool now borrow their built events until the verdict.
  That takes 0.042, 0.036 and 0.042 s/GB of the sender's own thread, and 0.37, 0.34 and 0.36 without threads. The receiver's own thread fell from 0.31 to 0.05 s/GB in the same runs.

## Open

- A filter takes a response that two datagram echoes overtake for a stalled connection, also while its bytes still arrive. No late build that I read showed it.
- The load in the status covers the role's thread, and not the payload threads.
