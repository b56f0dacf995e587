# Holding 100 kHz on 1,500 filters

## The problem

92b5397 was rated at 0.90 of the slot ceiling with 15 filters. With 1,500 filters on 84 machines it passed
only 10 kHz. Offered 100 kHz there, it had 58% dead time, assigned 51% of the events twice, and lost two
managers in 12 s. The same slots as 60 large filters held 100 kHz, so the cost was in peers and messages.

I expected to find the manager's main thread saturated, as earlier notes said. It was 35% busy. The machine's
user-space tunnel was at 98%. That mattered for the design: **the resource that saturates first can be
invisible in the manager's own CPU time.** The manager must therefore be frugal even when it looks idle.

Unless marked, figures are from 84 virtual machines: 16 sources of 1 kB, 1,500 filters of 8 slots, the 80 ms
selection and the emulator's trigger. S marks the farm simulator. Each is a single run.
[docs/scheduling.md](../docs/internals/scheduling.md) has the resulting rules, and
[The performance page](../docs/reference/performance.md#separate-machines) the current figures. 92b5397 is the last commit with `FilterHeartbeat`
and the loopback constants.

## The manager's roofline

| At 100 kHz | One message for each verdict | One for each block of 8 |
|---|--:|--:|
| Assignments, each second | 25,000 | 12,500 |
| Reports and heartbeats | 125,000 | 14,500 (S) |
| Packets, with a bare TCP acknowledgement for each message | 300,000 | 57,000 |
| CPU at 12 us a message, all threads | 1.8 cores | 0.33 |
| Scheduling and the ledger at 1.5 us (4,500 cycles) an event | 0.15 | 0.15 |
| Wake-ups: the main thread coalesces for 1 ms, and each I/O thread for 0.5 ms | 7,000 | 7,000 |

Measured with blocks of 8: the main thread 27%, three I/O threads 9% each, and the tunnel 60%.

Half of the packets are acknowledgements. They cannot ride on the next message, because Linux delays one by
at most 40 ms on a short path (`tcp_send_delayed_ack`), and a filter gets a block every 120 ms.

## When to report

| Option | Result |
|---|---|
| A least interval only, as first designed | Not built. To save enough, the interval must be about 120 ms. It is not aligned with the ends of blocks, so the p99 would be 150 + 120 + 30 ms |
| At the end of a block only | One event of seconds would hold its neighbours, and an idle filter needs a heartbeat anyway |
| **Chosen: each block pays for one report at its end, and one at its deadline; all others obey the interval** | Held 100 kHz at the first try: no dead time, no event assigned twice, p50 / p99 / p99.9 of 189 / 273 / 325 ms |

The deadline runs from the arrival of the assignment, not from the trigger. From the trigger, a backlog of
80 ms would put the deadline in the middle of every block, and add half as many messages again just when the
manager is slow. The price of merging is in the median: 186 ms, against 110 ms for the 60 large filters. A
farm of 15 filters gets an interval of 2 ms and pays nothing.

The messages of one report stayed separate frames in one write. Decoding a frame costs far less than a packet.

## Loops that fed the overload

| Loop | Now |
|---|---|
| The manager took its own backlog for its filters' silence | Each report echoes the manager's clock. Timeouts exclude twice the median round trip of the last 10 ms. With the maximum, one paused filter would postpone every hedge |
| A stalled hedge enlarged the hedge budget | The budget is a debt, which only outcomes and time repay |
| A full inbox stopped outgoing assignments | The I/O thread keeps writing while it does not read. The inbox is 128 kB, not 1 MB |
| A new manager assigned after 20 ms | It waits while first reports keep arriving |
| Each tick scanned all filters | Each filter has one entry in a timer queue, and totals are kept as they change |

These went in together with the merged reports, so their separate gains were not measured on machines. The
planted bug `ignored_receive_delay` shows the first by itself. Its directed test failed at first, for two
reasons that I mended together: a heartbeat that had waited in the queue made a build look 140 ms old, and the
allowance for the stall halved as soon as one message arrived. A build is now judged by the time at which the
report was *sent*.

## Three wrong guesses about sizes and limits

**A minimum is immune to contention.** A filter's cost of a byte was that of its fastest transfer. But each of
1,500 filters makes only eight transfers a second, and while one readout is saturated, all of them are slow. Blocks
fell to 7.2 events at 100 kHz, with builds of 26 ms against 11 ms for a fixed 8; and to 6.4 at 137 kHz. The manager now subtracts the
queue that single-event blocks are meeting, and adds that queue to the budget. Together with a higher floor from the
manager's own cost, that gave blocks of 8.1 and builds of 14 to 17 ms.

**Any larger block relieves the manager equally.** A block of 9 to 15 events on 8 slots makes some wait for a whole
selection. In `slow_manager.toml` (S), blocks of 10.8 gave a p99 of 228 ms with the manager at 47%, and blocks of 8 gave
174 ms at 52%. So the floor stops at the slot count until messages would take 70% of a core.

**Slow builds mean a queue at the readouts.** The first limit on the farm's builds allowed half the latency limit of
queue, times the recent rate. With 400 readouts and 1,500 filters on 76 machines, builds were slow because of page
faults and of other filters on the same machine. The limit lowered the rate, and so itself:

| 1 MB events, offered 6.4 kHz, 20 s | Built, GB/s | Dead time | Assigned twice | p50 / p99, ms |
|---|--:|--:|--:|---|
| A queue of 0.5 limits (on other machines, which were half idle) | 4.1 | 27% | 819 | 2,529 / 4,202 |
| 4 limits; each filter's memory is allocated at start | 5.4 | 12% | 1,450 | 829 / 3,334 |
| The same, with filters taken in turn and blocks fixed at 20 | 6.2 | 0 | 7,800 | 466 / 2,976 |
| 4 limits, warm filters first, unused ones evenly spaced | 6.2 | 0.1% | 311 | 424 / 1,361 |
| The same with 2 limits, and all responses as datagrams | 6.2 | 0 | 0 | 424 / 817 |

The tight limit now applies only while a readout reports saturation.

The second row had ranked filters by a build time that each had copied from the farm's mean at its first report. That
was noise, so the manager kept trading warm filters for cold ones. Taking filters in turn gave a slow machine its full
share. Now a filter is ranked by how its builds compare with those that others made at the same time, and new ones join in
golden-ratio order of their index, which spreads them over machines without knowing addresses. The slowest machine then moved
10 MB/s and the others about 200.

## A loop that only a third run showed

The first three runs of 60 s (4b8b8c8) held twice. In the third, one readout machine was slow at the start, and the filters sent
it 5 to 22 probes for each request. That kept it overloaded for 3 s, at a cost of 1.7% dead time. Each filter had kept to its own
budget; nothing bounded their sum. The log of late builds named the readout and counted the probes, which made the cause plain. The
interval between probes now grows with the number of filters, and the next seven runs of 60 s had no dead time.

## Yielding to a standby

A standby's connection count cannot show that it hears more: a connection outlives a power loss by seconds. Half of the farm
failing would then cause a failover every second or two. So the active manager asks the standbys for a census, and they
count answers. I first reused an empty `ManagerStatus` for the poll; the simulator's epoch check refused it, rightly.
