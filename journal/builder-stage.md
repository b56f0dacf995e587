# Direct pull or a stage of builders

**Problem.** To keep 8 slots busy within 250 ms, a filter needs blocks of about 4 events. Each readout
then answers 25,000 requests a second of 10 kB, and the fixed cost of a request dominates. The
alternative, as in CMS, is a stage of builders that pull large blocks and hand whole events to filters.

`bench/prototypes/builder_stage` runs both designs on loopback, with nothing managed, selected or stored: 400
sources (8 of 10 kB, the others of 2.3 kB, lognormal), Poisson triggers at 1 kHz, and 15 filters, so 67 Hz
of 1 MB events each. The filter verifies every fragment's checksum. A builder checks nothing, and sends
each event with one `writev`.

```sh
build/bin/builder_stage --seconds 2 --datagram-size 1472       # direct
build/bin/builder_stage --seconds 2 --builders 3 --events 64
```

## Results

Medians of three alternating 2 s runs on a 32-vCPU EPYC. The first round had steal time and was up to
23% above the median; the third was up to 10% below it. CPU times are in s per GB of events. Latency runs
from a block's last trigger until the filter has verified the event.

| design | readouts | builders | filters | total | bytes sent per byte | p50 / p99, ms |
|---|---|---|---|---|---|---|
| Direct, 4 events, datagrams of 1,472 B | 3.24 | | 2.26 | 5.5 | 1.04 | 9.6 / 15 |
| Direct, 4 events, datagrams of 8,972 B | 3.21 | | 2.22 | 5.4 | 1.01 | 9.3 / 15 |
| Direct, 4 events, TCP (first round only; datagrams had 6.8) | 3.89 | | 3.32 | 7.2 | 1.00 | 14 / 19 |
| Builders, 16 events, TCP | 1.10 | 1.09 | 0.43 | 2.6 | 2.00 | 17 / 25 |
| Builders, 64 events, TCP | 0.44 | 0.69 | 0.39 | 1.5 | 2.00 | 38 / 60 |

Those readouts get a hundredth of their real requests, and wake with cold caches for each. With
`--readouts 4 --filters 64 --rate 100000` they have their production duty, and cost 2.06 s/GB in direct
pull and 0.39 with builders of 64 events. With those figures, production (100 kHz, 100 GB/s) needs:

| | direct, 4 events | builders, 64 events |
|---|---|---|
| Requests per second at a readout | 25,000 | 1,560 |
| Cores of one readout | 0.5 | 0.1 |
| Cores of one filter, besides its 8 slots | 0.15 | 0.03 |
| Cores of all builders | 0 | 69 |
| Cores in all | 430 | 150 |
| Traffic | 104 GB/s | 200 GB/s |
| Further machines, at 8 GB/s each way on a 100 Gbit/s port | 0 | 13, and spares |

Loopback has no links. A block of 4 events takes 3.2 ms on a filter's 10 Gbit/s; one of 64 takes 5.1 ms
into a builder and up to as long out of it. The builders here have one thread, which pulls and then
forwards, so the 28 ms that they add to the median is an upper bound.

## Decision

Talvik keeps direct pull.

- Builders cut the CPU time of event building to a third. But the 280 cores that they save are 2% of the
  farm's 12,000, and 170 of them are in readouts, where nothing else can use them. A filter gains 1.5%.
- Latency is worth more than that. `production_filters.toml` at 0.9 of its slot ceiling has about 40 ms to
  spare in the simulator. Builders of 64 events would use it all, and those of 16 a quarter.
- They double the traffic, and add a role whose failure delays the events of a hundred filters.

Builders of about 16 events are the better design where a readout cannot afford its requests: from about
200 kHz at 4 events per block, its one thread is full.

The concentrators of `transport-variants.md` only equalled direct pull at 16 events per block. At 4, two
stages win clearly in CPU time, although every byte crosses two sockets.
