# What 400 readouts cost the trigger and the manager

**Problem.** On separate machines, 400 readouts at only 2.4 kHz took 52% of the manager's tunnel and 39% of the
trigger's, and the filters need another 60% at the manager. Each readout reported by its own buffer's needs, as
if it were alone. At 100 kHz, the announcements to synthetic sources would also be 320 MB/s.

## The trigger's roofline

400 readouts at 100 kHz. The machine is that of `bench/farms/models/tunnel_events.toml`: 28 us a packet and
3.5 ns a byte, so 35,700 messages or 286 MB a second.

| | Sources that hardware feeds | Synthetic sources, before | Synthetic sources, now |
|---|--:|--:|--:|
| Credits a second | 2,650 | 2,400 | 2,400 |
| Messages to and from the manager | 660 | 900 | 1,040 |
| Announcements | 0 | 21,500 | 9,840 |
| Share of the machine for these messages | 9% | 69% | 37% |
| Announced bytes a second | 0 | 320 MB | 75 MB |
| Share for the bytes | 0 | 112% | 26% |
| Simulated load | 10% | Saturated | 62% |

TCP adds up to one acknowledgement to each message. The thread wakes about 1,000 times a second to poll the
hardware, and handles the credits that arrive more often in one batch per millisecond. On loopback, where a
send includes its delivery, a message took 18 us, or 46,000 cycles at 2.6 GHz: the real trigger with 400 synthetic
sources used 0.22 cores instead of 0.33 (one run each at 2 kHz, on a loaded host). At that cost, one core carries
55,000 messages a second, so the tunnel is the tighter limit.

I had guessed that the credits were the load. With default buffers they were not: the announcements were, and at
the manager the periodic status and its answer.

## Steps

The farm simulator, with `full_events.toml` at 100 kHz for 1.5 s: 16-byte fragments, 60 filters of 200 slots,
blocks of 200, and tunnels only at the trigger and the managers. A generator without lookahead, with a tick of
2 ms, stands for hardware triggers with synthetic sources.

| | Manager to and from readouts, a second | Manager's tunnel | Trigger's tunnel | p50 / p99.9, ms |
|---|--:|--:|--:|---|
| Sources that hardware feeds, before | 8,950 | 53% | 10% | 138 / 263 |
| Paced, and at most 32 release gaps | 4,810 | 30% | 10% | 138 / 269 |
| Synthetic sources, before | 7,960 | | 99% | 2,898 / 3,754 |
| Paced, with an announcement every 40 ms | 4,790 | | 97% | 2,036 / 2,419 |
| **And Rice-coded times** | 4,800 | 30% | 62% | 178 / 321 |
| The same, in groups of 32 readouts in turn | 4,810 | 30% | 60% | 179 / 310 |
| Rice-coded, with the generator's lookahead | 5,060 | 30% | 61% | 149 / 272 |

Small buffers and overload gain too. With sources that hardware feeds, before and after:

| | Messages a second with the manager | Credits a second | Dead time |
|---|---|---|---|
| Buffers of 400 ms | 22,500; 9,800 | 12,200; 5,300 | 6.4%; 0 |
| 300 kHz, twice the slots' rate, and buffers of 500 ms | 15,400; 8,100 | 7,700; 5,900 | 29%; 29% |

- **Pacing.** A fixed minimum interval would cause dead time wherever the credit is small, as with a source whose
  socket holds 8 ms of fragments. So only routine reports wait. One that the receiver needs goes at once, unless the
  buffer is over half full: events then wait for the filters anyway, and the overload must not add messages. The
  manager needs news only when the *requests* approach the room that it knows, not when the fragments do.
- **Rice code.** The gaps of Poisson triggers are exponential, for which this code is within a tenth of a byte of
  the entropy: under 1.9 bytes at 1 ns, and under 1.3 once a common unit of 25 ns is divided out. By calculation, a
  varint takes 2.2 bytes at 1 ns, which would have left the trigger at 68%.
- **Groups in turn** avoid the burst of 400 messages, but every event then waits the whole 40 ms for some readout.
  They gained 11 ms of p99.9 for 15% more pull messages. Not taken.
- **The price.** With hardware triggers, 400 synthetic sources make their fragments 40 ms late. Real sources get no
  announcements. Relaying through 20 of the readouts would remove most of that delay, but needs connections between
  readouts and a path around a dead relay, for a source that production does not use. Not built.

## A starved manager

The silence of a readout used to count whenever the manager's checks ran on time. But they do run on time while its
link or its I/O threads are behind, and it then declared every readout down. Now a silence counts only with
evidence that the manager could have heard: the trigger misses the same readout, or the manager hears at least as
many readouts as it misses. If most readouts reach only the trigger, and no standby takes over, the run waits.
That costs time instead of data. `StarvationRace` tests all three cases, and the planted bug `starved_timeout`
restores the old rule.

The manager also scanned all sources each millisecond for the lowest room, and again for each status and entry. It now
keeps them in ordered sets that a report updates, and visits only those that are silent or due.
