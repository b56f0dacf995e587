# A comparison with flesnet

[flesnet](https://github.com/cbm-fles/flesnet) builds the timeslices of CBM. The goal was twice its throughput on one host.
**That goal was not shown.** With one receiver on a busy host, Talvik had 0.8 to 1.1 of it, and took 0.5 to 0.6 of the CPU time for each byte.

## Building it

Commit dc271202 of December 2026, in release mode, with GCC 14.4, UCX 1.22 and Boost 1.91 from conda-forge, and `USE_PDA=OFF`.
The programs are `stserver`, `tsmanager` and `tsbuilder`. Three local edits were needed, none on the data path:

- The three programs are built only with the driver library of CBM's readout card. I removed that condition and the card's set-up, which leaves the pattern generator.
- With this Boost, the source's aligned buffers did not fit its shared memory segment. I tripled the segment.
- Its listeners bind to the loopback address instead of all addresses.

## Method

`bench/rates/compare_flesnet.py BUILD --offered 10` runs both in turn with 4 sources of 250 kB fragments and one receiver, over TCP on
the loopback device. A flesnet timeslice gets as many fragments as Talvik's mean block had. flesnet has 8 timeslices in flight, no overlap
and no aggregation copy. CPU time is that of all processes, with etcd for Talvik.

The work differs. Talvik's sources write and checksum every byte, and its filter verifies them and runs the selection; that cannot be turned off.
flesnet's receiver reads nothing. Its processes poll, so each takes a whole core at any rate, and its CPU time for each byte falls with the rate.
flesnet is designed for RDMA, which this does not measure.

## Figures

Runs of 4 s in turn, with 10 GB/s offered, which overloads both. The host's 32 cores were all busy with other work of lower priority.
Transfers had 72 to 97 MB.

| | GB/s | CPU s/GB |
|---|---|---|
| Talvik with its first payload threads | 4.32, 4.47, 5.99 | 0.83, 0.82, 0.77 |
| Talvik with a cheaper checksum in the synthetic source | 4.70, 4.67 | 0.68, 0.71 |
| flesnet, sources write a pattern | 5.54, 5.67, 5.48, 5.30, 5.49 | 1.40, 1.38, 1.38, 1.47, 1.43 |
| flesnet, sources write nothing | 5.23, 5.24, 5.49 | 1.18, 1.19, 1.12 |

Talvik's figure is the mean of the whole run, with its start. flesnet's follows 3 s of warm-up. No role of Talvik used more than 2.5 cores.
Runs of 8 s with 400 MB in each readout and 1 GiB in the filter gave 5.57 and 4.94 GB/s, so neither the start nor the buffers explain the gap.

## flesnet needs one UCX setting

My first runs gave flesnet 2.4 to 2.6 GB/s, and Talvik 1.5 to 1.8 times that. That would have been a wrong claim. Single runs, with sources that write nothing:

| Setting | Transfer, MB | GB/s |
|---|--:|--:|
| UCX's defaults | 60 | 2.46 |
| 2 timeslices in flight | 60 | 2.62 |
| TCP segments of 1 MB | 60 | 3.29 |
| `UCX_RNDV_SCHEME=put_zcopy`, which the script now sets | 60 | 4.82 |
| The same | 4 | 5.06, 5.36 |
| The same, and TCP segments of 1 MB | 4 | 4.77 |
