# Compression and XRootD servers

**Problem.** Tier-0 stores what it gets, checks it with Adler-32, and is reached through XRootD. The transfer wrote plain files with a CRC32C to directories, and a FUSE mount can answer a verification from its cache.

## Compression

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where | In the filters, which have the cores. But then every batch reader, the repair and the audit decompress, and a kept event's latency grows | In the transfer |
| Unit | The file: no reader could seek, and one bad byte loses the rest. The event: a record of 5 kB hardly compresses alone | Frames of at least 256 KiB. A plain file is the case of one event in each frame, so there is one reader |
| Sizes | In the frames | In the index, so that a reader plans its memory by uncompressed bytes, and refuses an impossible ratio before it allocates |
| Threads | zstd's own, which split one frame | Up to 8 frames of a stream at a time |

The default is no compression, because other programs parse these files by the documented layout. Level 1 saved 24% of the synthetic data.

## XRootD

| Option | Verdict |
|---|---|
| A file system interface under the whole transfer | Not built. Claims, locks, partial directories and the audit of the records all rest on POSIX semantics, and verifying would download every byte again |
| Calling `xrdcp` and `xrdfs` | Not built. "No such file" and "no answer" would have to be told apart by their text |
| **A server mirrors a directory, through the client library** | Chosen. Every rule of the directory holds as before, and the server adds one: its Adler-32 equals that of bytes whose CRC32C the verification has just confirmed |

The price is a local buffer, which the operator empties. The client is a module that only a transfer to a URL loads, because 2,000 nodes run the same program.

With its defaults, the client would take 10 minutes to report an absent server. The transfer has retries of its own, so the module shortens that.

**A second reader found three faults,** which are fixed. A server that exports the directory itself counted as a second copy; equal identities are now refused.
With `--allow-removed-files`, `--run` compared no stream file. And a run that another process had pruned was skipped without a look at the server. The last has no test.

## Speed

`bench/data/measure_transfer.py --jobs 4 --duration 6s --directory /dev/shm`, on 16 vCPUs of a quiet EPYC, three runs: 1.76 GB took 0.91, 1.01 and 0.92 s and 5.2 to 5.9 CPU seconds.
With zstd it took 1.24, 1.31 and 1.27 s and 10.8 to 11.6 CPU seconds. **That is 1.4 GB/s, and would be 1.3 on 8 cores, against a goal of 2.** Half of the time is not compression.
An upload was not timed.

Debian's server crashes in about one of ten starts on a busy host, before it logs anything, so the tests start it again. I first took that for a port that another process had taken.

**Not done.** Nothing checks that a pruned run is still on the server, unless `--run` asks. Only Debian's server was tried, without authentication.
