# Two regressions on one host

The changes for [separate machines](whole-farm.md) left two scenarios slow on one host, at ec1d15e. The farm simulator
showed neither. Figures are single runs on 32 vCPUs of family 25. A temporary build read its switches from the
environment, and logged the manager's backlog, unbuilt blocks and filters in use every 200 ms.

## `production_farm`: the readout withheld fragments that were due

At 100 kHz the p99.9 was 1.4 to 3.6 s, against 188 ms at 92b5397. We suspected the choice of filters, the window of a
saturated readout, cold connections, large blocks and dropped datagrams. The log of late builds settled it: 99% had
`cause=slow_source`, the samples said `pending=true`, and the kernel had dropped no datagram.

1186a8d let a readout pass at most 256 triggers to its source in one iteration of its event loop, so that a slow
source could not starve the requests. But one iteration reads up to 256 requests of 8 events each. The busier the readout,
the longer its iterations, and the further its source fell behind. Each early request was refused and sent again, which made
the readout busier. The manager then saw a saturated readout, and held blocks back.

| 5 s at 100 kHz | p50 / p99.9, ms | Mean build, ms | Late events |
|---|---|--:|--:|
| b9751ac, two runs | 241 / 537; 160 / 363 | 58; 21 | 184,923; 16,683 |
| No window for a saturated readout | 169 / 356 | 32 | 43,054 |
| Blocks fixed at 8 | 162 / 360 | 18 | 13,996 |
| No limit on triggers | 150 / 236 | 4 | 190 |
| **Chosen: the limit applies only to events that no filter has requested** | 147 / 225 | 2 | 13 |

The last keeps the protection that the limit was added for; the simulator's `readout_cpu` overload still passes. The median
stays above the 93 ms of 92b5397, which is the price of merged reports.

## `thousand`: too many concurrent builds

The limit on unbuilt blocks grows by one with each build, and the window in events allows builds of 500 ms. Within a second,
over 100 filters build at once. Their blocks grow past the 32 MiB of resident memory, and the host takes a million page
faults a second. Readouts report saturation only at builds of about 500 ms. The tight window then drains the queue to 13
blocks, the saturation expires, and the manager starts 138 again.

| 4 or 5 s at 11 kHz | Built, GB/s | p50 / p99.9, ms | Assigned twice |
|---|--:|---|--:|
| Unchanged, as the machine's first large run | 3.5 | 3,791 / 6,406 | 7,684 |
| Blocks fixed at 20 | 5.8 | 2,036 / 3,955 | 4,083 |
| A window of 0.3 latency limits instead of 2 | 9.8 | 527 / 1,182 | 40 |
| 32 filters instead of 580 | 10.3 | 233 / 988 | 170 |
| At most 21 builds, blocks fixed at 30 | 6.6 | 1,290 / 2,039 | 837 |
| H, no unused filter while another has credit, first blocks of 32 | 6.5 | 1,198 / 3,453 | 5,343 |
| H, at most 21 builds | 9.6 | 484 / 963 | 126 |
| H, at most 12 builds, first blocks of 32 | 10.0 | 328 / 503 | 0 |

H grows event memory in huge pages. I expected most from it. It removed nine tenths of the page faults, but built no more
than the small window did without it. Only a limit on concurrent builds helped, and only with large blocks. The small window
is no option, because [a window of 0.5 throttled separate machines](whole-farm.md#three-wrong-guesses-about-sizes-and-limits).

At 7.5 kHz I compared 11 builds with 21, and first blocks of 16 events with 2. The p99.9 ranged from 208 to 1,591 ms, and followed
the hypervisor's steal time rather than any setting. A new virtual machine's first large run is also its worst.

### Tried and rejected: a limit for each host

In 216dfd3, a filter reported whether a build had waited over 10 ms for a processor. Such a build restarted the slow start,
from 8,192 requests for each distinct address of the filters.

| Offered | With it: GB/s, dead time, p99.9 in ms | Without it, at c0897c2 | 92b5397 |
|--:|---|---|---|
| 7.5 kHz | 7.45, 0, 279 | 7.35, 0, 840 | |
| 11 kHz | 10.25, 0, 1,531 | 3.80, 46%, 7,918 | 2.34, 66%, 9,994 |
| 30 kHz | 8.80, 60%, 6,156 | 3.59, 76%, 14,983 | |

Runs took 10 to 20 s. The middle column is from another machine, which lost 1 to 2.7 vCPUs to steal, so it overstates the
gain; ec1d15e built 5.7 to 8.9 GB/s at 11 kHz on a quiet one. The socket rooflines were 13.2 and 12.5 GB/s.

It ended the collapse, but the design allows no behaviour to depend on whether nodes share an address, so it was
reverted. Without the count of hosts, one contended machine would throttle a whole farm. [build-window.md](build-window.md) has the
solution: add builds only while they raise the farm's rate of built bytes.
