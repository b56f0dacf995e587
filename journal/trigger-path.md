# From the trigger hardware to the filters, sooner and at several MHz

All figures are single runs of 4 to 5 s on a shared host, unless stated.

## Announcements to 400 synthetic sources

**Problem.** A synthetic source makes a fragment only when its trigger is announced. The broadcaster spaced its rounds by 100 us for each readout, which the slowest
network [needs](readout-reports.md). The generator's lookahead hides those 40 ms, but with hardware every build waited for the next round.

| Option | Verdict |
|---|---|
| A fixed 25 us | By calculation it saturates a machine that needs 28 us for each packet |
| The filter's request carries the stamps | A source takes triggers in order, and the requests of different filters arrive in any order. Each would wait for the earlier blocks' builds, about as long as for a round. Not built |
| Time the round on the trigger's thread | It does not see a queue in the network |
| **Query the round's last readout, and wait as long again after its credit** | Thread and link are half idle on any network. No new message, and 100 us remains the limit |

`production_filters.toml` at 1,370 Hz from the emulator, without link limits. The second row also has the [shorter commit interval](commit-interval.md), which gains 3.7 ms.

| | Mean build, ms | Overhead, median / p99.9 | Cores: trigger; readouts |
|---|--:|---|---|
| Before | 32.0 | 55 / 126 | 0.19; 3.6 |
| After | 10.3 | 23 / 95 | 0.45; 5.3 |

Emulated front ends, which need no announcement, had a mean build of 10.5 ms. Between machines that need 28 us a packet, the round should fall only to 28 ms; I did not measure it.

## Waits in the trigger node

- **A new luminosity block** held all triggers for 20 ms, until it was confirmed. With blocks of 10 s that is 0.2% of the events, and so part of the p99.9. A block whose start follows the last one by the known
  length has a second value that supports it, and now waits for one reading like any other.
- **The record's sync** came every 20 ms, and no outcome commits before it. A cheap selection at 1 MHz waited 10.7 ms for its commit. A chunk of 256 events now closes after 5 ms, and the wait
  is 3.2 ms, of which the commit interval explains about half of the gain. Slow runs keep their 20 ms, because the chunk's header would dominate.
- **The confirming reading stays.** It costs 1 ms, and is what catches a flipped bit. From the trigger to the assignment still takes 4 to 5 ms.

The shifted timing exposed two faults of the diagnosis. The busy state vanished for one status whenever a little credit let one trigger fire. And a readout's lag counted as 0 once a commit
had overtaken its last status, so its dead time was charged to the build.

## Several MHz

At 4 MHz the run clock stood still, with idle readouts and filters.

| Cause | Change | Gain |
|---|---|---|
| The emulator wrote its log through a stream, on a full core | `std::to_chars` | 0.45 to 0.23 core at 1 MHz; 0.65 at 4 MHz |
| The example's plug-in took a transition as acknowledged only if the answer had all unread records, at most 1,024. By reading, START then stays pending above about 1 MHz | It keeps the serial number for the continuations | With the first change, the clock runs |
| The plug-in acknowledged its records one poll late | It reads before it sends | By calculation, half the datagrams |
| `pack_times`, `unpack_times`, `pack_types` | Whole words, and no `std::set` | 27, 20 and 33 ns per trigger fall to 11, 9 and 11 (three alternating runs) |

| Emulator, 64-byte fragments | Dead time | Latency, median / p99.9 | Busiest threads: trigger; manager; readout |
|---|--:|---|---|
| 1 MHz, 5% kept, 2 sources, 4 filters | 0 | 18 / 53 | 0.22; 0.36; 0.35 |
| 3 MHz, 1% kept, 1 source, 6 filters | 0 | 36 / 92 | 0.37; 0.72; 0.96 |
| 4 MHz, the same | 27% | 3,400 / 4,100 | 0.41; 0.74; **1.00** |

**4 MHz is not reached.** The readout's thread needs 0.32 us for each fragment, a quarter of it in the synthetic source, and no function has over 9%. Once events are late, blocks also shrink from
thousands of events to under 100. The generator needs 0.1 core for each MHz, so it no longer saturates first. When it did, before the fix of the checksum, it reported `trigger_cpu`.
