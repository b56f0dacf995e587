# Several sources in one readout process

A large readout machine reads dozens of sources. With a process for each, a filter sends one request to each source for each block, and `scenarios/reference.toml`
spends half of its processor time in 400 readout processes that answer 32 filters.

## Options

| Option | Verdict |
|---|---|
| A readout is a process, and sources have numbers of their own | It changes the meaning of `readout:N` in masks, alarms, metrics and dead time, and the manager and the trigger need a second level of state. Not built |
| One state machine with a buffer for each event | It shares the bookkeeping of each trigger. But a timeout, a resync, a gap and a credit belong to one source, so each of those rules would be written again. Not built |
| One connection, and still one request for each source | It saves only system calls. Not built |
| **One `Readout` for each source on one loop; only the filters' connection is shared** | Chosen. The trigger, the manager and the formats do not change |

A request names one source, as before, and may ask for the following ones too. Only that first source can wait, be cut by events, report a gap or be down. The response ends before
any other source that needs one of those, and the filter starts its next request there. So each fault takes the path that the simulator already covered, and the body
of a response keeps a fixed size, which a datagram needs. The cost is one more round trip after a pending or bad source.

A slow process is asked outside the window for all its sources at once: one sender causes no incast.

## Measurements

One shared host with 32 cores, data in tmpfs, runs of 5 s, taken in turn. The rates omit the first 1.5 s. These are saturated rates, not rated ones.

`reference.toml` (400 sources, 1 MB events, 32 filters, 1% kept, the generator) with `trigger.rate=40kHz readout.buffer_time=150ms`:

| Build | kHz | Processor time, us for each event | Of that, readouts | Filters |
|---|---|---|---|---|
| 35c09291 | 18.6, 20.1, 19.7 | 1,778, 1,639, 1,706 | 819, 744, 763 | 843, 795, 838 |
| This one, 400 processes | 19.7, 21.5, 20.1 | 1,721, 1,487, 1,746 | 830, 695, 839 | 775, 693, 795 |
| This one, 10 processes | 19.8, 21.1, 22.9 | 1,176, 1,191, 1,154 | 398, 388, 374 | 672, 702, 687 |

The readouts' time is halved, but the rate rises by only 9%, and the goal was twice the rate. The ten readout threads are the limit at 0.8 to 1.0 of a core each, with 10% of the host idle.
They spend about 1 us on a fragment: 22% in the kernel, 28% in the synthetic source, and most of the rest on each source's own queues of triggers and fragments.

**Roofline.** The filters' time is mostly the copy from the socket, the checksum and the selection. With the other roles it is 790 us, so 32 cores give 40 kHz only if the sources and the readouts cost
nothing. With the source and the kernel as they are, and no bookkeeping at all, they give 33 kHz. Twice the old rate needs separate machines, or a cheaper filter.

| Step | Effect by itself |
|---|---|
| The sampler remembers the two triggers around the last fragment | Removes two binary searches for each fragment, 8% of the readouts' profile |
| The checksum pass finds the end of each source | A separate pass over the headers was 13% of the filters' profile: it took each cache miss alone |
| Responses of at most 600 kB, to stay in the cache | 21.6 against 22.3 kHz, one run each. Dropped |
| 20 sources in each process | 19.0 kHz against 18.2 and 19.7, before the first two steps |
| Equal sources, so that the first process is not the largest | 21.5 against 22.3 kHz. The guess that it was the limit was wrong |

One process with 40 sources of 25 kB and 6 filters is not reliably at its goal of 10 GB/s:

| Synthetic source | Offered | GB/s, in runs that were not taken in turn |
|---|---|---|
| Sleeps until its other threads finish a read | 10 GB/s | 10.0, 4.5, 3.4 |
| | 14 or 20 GB/s | 5.2, 3.6, 3.5, 4.8 |
| Spins briefly first | 10 GB/s | 7.3 |
| | 20 GB/s | 13.0; and 3.0, 3.3, 2.8 while other work filled every core |

In the slow runs the process has less than one core, although its loop is busy. Each source's read is only a few hundred kB, so the guess was that the readout's thread sleeps
in each one, and then waits for a core. The spin follows from that guess, but the runs do not separate its effect from that of the host's load. A quiet host must decide.
With every core filled, the readout's thread ran for 0.19 s of a second and waited 0.45 s for a core, and a single source fell to 4.4 GB/s too.

## Tests

`SharedProcessRace` covers one response for all sources, a kill, masks, a stalled front end, raw fragments and overwritten responses. Two in five random seeds share processes.
`tests/cluster/test_shared_process.py` kills a process of 40 sources.

## Not done

- Each source has its own connections to the trigger and the managers, so their load is as before.
- The farm simulator refuses shared processes.
