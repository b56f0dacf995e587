# Keeping 100 kHz with 400 readouts: block size, builders and hand-overs

## The problem

With 400 readouts, 1,500 filters and slot pools on 188 virtual machines, babd64e6 recorded 65% of the triggers at 100 kHz, with a median of 2,118 ms. That was no better than the
design without pools. Its blocks stayed at 35 to 120 events. A bare pull on the same machines fell behind too with blocks of 100, and kept 100 kHz with blocks of 250.
[The table](whole-topology-table.md) has the setup and the final runs.

A request costs a readout's machine about three times what it costs the readout's thread, and on some machine the hypervisor always takes 40 to 60% of the time.
The scheduler could not see that queue. A filter waits for a slow readout *before* its transfer begins, and block sizes followed the transfer times.

## What was tried on the machines

Each row is a single run of 16 to 40 s from a cold start. The highest steal of a readout machine varied from 23 to 68% between runs, so differences under a fifth mean little.

| Variant | Recorded | Median, ms | Mean slot wait, ms | Assigned twice |
|---|--:|--:|--:|--:|
| babd64e6 | 65% | 2,118 | 16 to 144 | 1.6% |
| No cap of 64 events behind a late source; three runs, two with 8 spare events for each filter | 86%, 99%, 100% | 1,570, 1,059, 594 | 120 to 170 | 4 to 7% |
| Fixed blocks of 300 | 92% | 1,190 | 320 | 10% |
| Blocks of at least 150; two runs | 100% | 382, 379 | 120 | 3.5% |
| The same, and at most 2 MB of hand-overs in flight from a builder; two runs | 100% | 510, 589 | 250 | 16%, 26% |
| Blocks of at least 150, and the dispatcher builds last | 100% | 419 | 120 | 10% |
| Blocks of at least 150, and always 8 spare events for each filter; two runs | 100% | 343, 409 | 110 | 2% |
| The same, copying each event instead of lending its 400 fragments to the socket | 100% | 364 | 110 | 3% |

The rest ran on a second set of machines, where the bare pull with a selection had a median of 126 ms. All recorded 100%.

| Variant | Median, ms | Median slot wait, ms | Assigned twice |
|---|--:|--:|--:|
| The request limit alone | 462 | 116 | 7% |
| And transit events and timeouts that follow the hand-over time; two runs | 383, 347 | 98, 94 | 0.8%, 0.5% |
| The same, with blocks of at most a third of the slots instead of half | 405 | 94 | 1.6% |
| The second row, and the dispatcher builds last | 360 | 109 | 0.7% |
| And a builder counts as busy 8 times its modelled time instead of 3; two runs | 322, 324 | 83, 89 | 0.5%, 0.7% |
| 25 times; 80 times | 270; 272 | 61; 55 | 0.7%; 0.9% |

## Decisions

**The request rate has a limit that follows the builds' queue** (`request_rate_limit.h`). It uses the whole build time, less the uncontended transfer. It falls fast and rises slowly: the older
rule for standing queues forgot a queue at once when it ended, so blocks swung between 50 and 350 events, and the farm stayed in its overload. A queue of bytes or a late source also lowers the limit.
Three bounds make that harmless: 500 requests a second, half of the pool's slots, and responses of 64 kB.

The farm simulator reproduces the fault with `tunnel_slow_readouts.toml` and three costs for a packet on one readout machine. These runs had 6 to 10 s.

| Packet | Before: kHz; median, ms | With the limit |
|---|---|---|
| 28 us, with steal | 78; 1,274 | 100; 138 |
| 50 us | 66; 2,002 | 100; 139 |
| 90 us | 41; 3,014 | 100; 198 |

Halving the limit every 250 ms cost dead time at the start in one run of the last case, so it is 125 ms.

**Events in transit do not count against the slots.** The dispatcher counted a slot as used from its grant until the demand after the verdict. With hand-overs of 60 ms, two thirds
of the slots' capacity looked like 115%. A lender now reports how long it held the event, so the builder knows the pure transit time, and the dispatcher grants that share on top.
Using the whole time outside the selection would have counted the wait at the lender, and so fed itself. On a fast network the share rounds to no event.

**A pool's timeout is at least three transit times.** A builder whose own link was full found all its peers silent, over 30,000 times in two runs, and gave its blocks back. This and the last change were only measured together.

**Large blocks are spread over more builders.** The model's time for a block was that of the fastest transfer ever, often with no cost for a byte. So about 110 builders on 100 machines took all blocks, and the
busiest machines carried 230 MB/s against a median of 100. The measured mean would adapt by itself, but [it collapsed a full host](full-cores.md). So bytes beyond 1 MB count at a fixed 125 MB/s, which is about the factor of 25 above,
and changes nothing for the small blocks of a farm with few sources.

## Wrong guesses

- **The cap of 64 events behind a late source** was my first suspect. Without it, the farm still swung.
- **A window for hand-overs** should have kept the builder's queue short, so that slots were not reserved during it. But it put two round trips under load, of 30 ms each, between any two
  groups of events. `bench/prototypes/hand_over_window.patch`, applied to babd64e6, has it, with the other variants as environment variables.
- **The dispatcher's own builds** delay its grants, but moving them alone gained nothing, because other builders share its machine.
- Three further runs had failovers and 16 to 28% dead time, and I first blamed the variants. The cause was [the supervisors' status requests](bugs/status-polls-of-many-hosts-block-run-control.md).
