# The synthetic source

**Problem.** The source writes and checksums every byte of every event, on the same cores as the
event builder, into buffers that are in no cache. The goal was 0.04 ns/B. It was missed.

Figures are from a 32-vCPU AMD EPYC (family 26) virtual machine that was compiling at the same time,
so differences under about 15% are noise. The command is
`plugin_benchmark source scenarios/reference.toml`, with fragments of 2,347 B on average.

## Limits

| Loop | 1 thread, ns/B | Each of 8 | Each of 28 |
|---|---|---|---|
| Plain stores to DRAM | 0.055 | 0.148 | 0.184 |
| Non-temporal stores | 0.028 | 0.096 | 0.107 |

A 512-bit carry-less multiplication took 0.72 ns, and CRC32C needs two per line: 0.023 ns/B. The
noise hash is about 10 vector operations of 0.12 to 0.26 ns per line, another 0.02 ns/B. So the
arithmetic alone uses up the goal.

## Noise

Each 32-bit word is a hash of its index and the fragment's seed. A stateful vector generator needs
fewer operations per line, but its 16 lanes need seeding for each fragment, which a 100 B fragment
cannot amortize. The hash also gives the same bytes at any vector width and alignment.

## Stores and checksum

| Variant, ns/B | 1 thread | Each of 8 | Each of 28 |
|---|---|---|---|
| AVX-512 plain stores, without any checksum | 0.060 | | |
| + ISA-L CRC32C of the stored bytes | 0.113 | | 0.275 |
| + prefetch 1 kB or 4 kB ahead | 0.107, 0.105 | | 0.250, 0.226 |
| Generate in L1, ISA-L, non-temporal copy | 0.128 | | 0.202 |
| The same with `sfence` after each fragment | 0.154 | | 0.291 |
| AVX2 with prefetch and ISA-L (the fallback) | 0.131 | 0.129 | |
| CRC32C from registers, plain stores, prefetch | 0.091 | 0.091 to 0.136 | |
| CRC32C from registers, non-temporal stores | 0.103 | 0.104 to 0.109 | |
| **+ prefetch the header line 1 or 3 fragments ahead** (2 is used) | **0.088, 0.092** | **0.081, 0.078** | |

The first five rows are single runs. The others are medians of 3, and a range spans two such series.

The assumption was that memory is the limit. It is not the only one: the fused loop still took
0.080 ns/B on a buffer that fits in L2. The detour through L1 adds a pass and gains only when all
cores saturate memory.

Non-temporal stores first gained nothing. At 600 B they took 206 ns a fragment against 91 ns, which
suggests a fixed stall: the line with the header needs an ordinary store, and waits for DRAM.
Prefetching that line earlier recovered 0.015 to 0.025 ns/B. Fragments under 1 kB use plain stores,
and there is one `sfence` per batch of triggers.

In profiles of a 12 kHz run, relative to the filter's socket copy, generation and checksum cost
about 0.8 with AVX2 and ISA-L, 0.61 fused with plain stores, and 0.52 to 0.57 as built. That gain is
the reason for the one CRC32C outside ISA-L. A unit test compares the two at every size up to
1,500 B and every alignment, and each filter verifies each fragment with ISA-L.

With every hardware thread busy (load average 75), the same code took 0.14 to 0.15 ns/B, and 70 to
77 ns for a 100 B fragment. Removing parts of the loop shows how little is left to gain. These are
the ranges of three medians of the kernel alone, at 2,344 B:

| Kernel | ns/B |
|---|---|
| As built | 0.060 to 0.094 |
| Unrolled four times | 0.055 to 0.095 |
| Without the hash's multiplications | 0.051 to 0.062 |
| Without the checksum | 0.036 to 0.061 |
| Without both | 0.027 to 0.037 |

## Small fragments

At 100 B the cost was one dependency chain: seed, `exp`, size, a mispredicted loop, then a checksum
that reloads the bytes just stored.

| Step | ns per fragment |
|---|---|
| First version | 88 |
| Draw the sizes of a whole batch in `add_triggers` (measured with AVX2 and ISA-L) | 87 |
| + CRC32C from registers | 43 to 49 |
| + lognormal sizes from a table of 50 values instead of `exp` | 38 |

So 40 million fragments a second take 1.5 cores, or 3 on a saturated machine.
The batch draw gained nothing measurable by itself; it stays because the header prefetch needs the
later sizes.
