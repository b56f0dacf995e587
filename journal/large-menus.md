# The cost of a large menu in the ledger

**Problem.** Each entry has the counts of every path that fired in it, at 3 bytes a path and up to 100 entries a second. With 4,000 paths at 5 kHz,
of which each event fires a tenth, the ledger took 126 to 248 bytes an event. Each checkpoint, once a second, also wrote the whole menu to etcd.

| Option for the counts | Result |
|---|---|
| Commit them once for each luminosity block | An event that its prescales reject leaves nothing but these counts, so a failover would lose them. Rejected |
| Commit less often while they are large | Bounds the size, but adds tens of milliseconds to every decision. Latency matters more than 0.02% of a run's bytes |
| **DEFLATE, from 256 bytes on** | Chosen. ISA-L is linked already |

That run now takes 24 bytes an event in 10 s. Of those, 17 are the 846 kB that start the run, once; the rest is 1.3 GB in 10 hours instead of 23 to 45.
Its counts are regular, though. Poisson counts of mean 5 have about 3 bits of entropy a path, so the size still grows with the menu:
`take_under_one_byte_for_each_path_of_a_large_menu` bounds that case, and the sizing table has the term.

A separate etcd key for the menu would have changed the log's transactions, its cold start and its restoration. Instead the interval grows with the
checkpoint, which keeps it below 32 KiB/s. The largest menu is then written every 24 s, and the log is trimmed that much later.
