# Slot pools and payload threads on a quiet host

Most figures of the slot pools and the data path came from a busy host and runs of 5 s. So 5fa6ba4a and release 35c09291 ran in turn, three times each, as release builds on an
idle virtual machine with 32 vCPUs of an AMD EPYC. `bench/rates/measure_targets.py` took the runs. [The last section](#the-final-figures) is about the code that followed.

## What it showed

I expected a rated 100 kHz. **Instead, all three scenarios with a long selection are slower than in 35c09291.** Nothing was profiled, so the causes below are guesses.

| Scenario | Evidence | Guess |
|---|---|---|
| `production_farm` | The nodes use 28 to 29 cores, without the emulator, and 89, 85 and 68 kHz of 100 are triggered. An event takes 328 to 415 us, against 251 to 283 | The second hop needs more CPU time than this host has left. [Runs of 5 s](slot-pools.md) from the generator had 280 to 287 us, which is 28 cores, so the reserve was small. These runs add the emulator's trigger and later commits |
| `production_filters` | At 0.90 of the slots the median is 199 and 224 ms in the two quieter runs, against 112 to 117, with the same CPU time. The runs of 60 s at 0.95 have lower medians, 177 and 180 ms | A queue from the cold start drains slowly near the ceiling |
| `thousand` | At 22 kHz it builds 0.4 of what it did, with more CPU time. It has 14 to 17% dead time at 11 kHz | It starts pooled, and moves 1 MB twice on a full host. Runs of 4 s overweight that start |

The scheduler's changes after 5fa6ba4a were not measured. The next step is `farm100:20` and `thousand22:10` with and without pooling, and a profile of each.

One filter gained a factor of 2.4, one readout 2.9 and one storage node 1.4, by the medians. Ten readout processes instead of 400 saved a quarter of the CPU time, start-up included, and gained no throughput.

## The same code on two hosts

Commit c4a30bc0 has the scheduler's later changes. On the EPYC, `thousand` recovered most of its loss, and the two `production_*` slices did not. On a quiet Xeon, both are better than the release.

```text
EPYC, three rounds
farm100:10 lat=3717/6250 dead=45.6% st=5.2; lat=1564/2574 dead=3.13% st=0.5; lat=1221/2228 dead=0% st=0.2
filters90:10 lat=1640/2044 st=4.1; lat=198/542 st=0.2; lat=240/924 st=0.5
filters95:10 lat=453/1279 st=2.2; lat=241/951 st=0.4; lat=444/939 st=1.2
thousand22:4 4.19GB/s st=1.0; 6.88GB/s st=0.4; 7.34GB/s st=0.4

Xeon, in this order
filters90:6 lat=93/185 ovh=18/56 cpu=91 st=1.8
farm100:10 lat=381/3191 dead=0% st=1.2
filters90:6 of 35c09291 lat=99/207 cpu=91 st=0.4
filters90:6 lat=91/179 ovh=16/49 cpu=87 st=0.0
filters95:6 lat=93/190 ovh=18/61 cpu=89 st=0.0
farm100:8 lat=1608/2732 dead=2.26% st=4.1
farm100:60 n=5992660/60116 late=0/0 lat=86/165 acc=87/167 ovh=11/32 dead=0% 1.00GB/s cpu=1201 occ=7.4/7.4% ok st=0.7 69s
farm100:60 n=5999417/59361 late=0/0 lat=86/165 acc=87/168 ovh=11/37 dead=0% 1.00GB/s cpu=1133 occ=7.4/7.4% ok st=0.8 68s
farm100:60 n=6005985/59672 late=851351/8753 lat=97/4035 acc=98/4033 ovh=13/3965 dead=0% 1.00GB/s cpu=1224 occ=7.4/28.7% ok st=1.0 68s
farm137:8 n=1096410/11054 late=259253/3300 lat=194/401 acc=207/437 ovh=109/311 dead=0% 1.32GB/s cpu=269 ok st=0.3 13s
```

- **The EPYC needs a third more CPU time for the same run** (`filters90`: 20 against 15 s a second, start-up included), so `farm100` fills it.
- **The Xeon's bad runs mostly follow steal.** I first blamed the syncs of the 3 ms commits, because two runs with the data on disk failed and those in memory passed. Five further runs of 5 s on disk
  refuted that: with `commit_interval` at 10, 10, 6, 3 and 10 ms, the second and third were late, and they had 21 to 27 s of steal against 1 to 4 s.
- **A starved pool makes its own load worse.** In one late run, builders logged 652 silent members, and 6% of the events were selected twice. Pooling has no rule for full cores.
  The next steps are to end pooling, or stop its repeats, when the filters' threads wait for a core, and to compare on the EPYC. There, flat with prompt reports met 250 ms in [runs of 5 s](slot-pools.md).

## Raw results

`n` is the triggered and the accepted events, and `late` those of each over 250 ms. `lat`, `acc` and `ovh` are the median and p99.9 in ms of the latency, the accepted events' latency and the overhead.
`cpu` is `cpu_seconds`, `occ` the mean occupancy of the fullest readout in each half of the run, and `ok` a clean audit without incomplete events. `st` is the mean steal in vCPUs, and the last
number the wall time. `roof` is a bare pull over TCP. The CPU time of an event is the difference between the long `farm100` run and `farm100:1`, divided by the difference in events.
One run was skipped because its round had no time left.

```text
35c09291, round 1
farm100:20 n=1997497/20039 late=422373/4583 lat=188/955 acc=191/953 dead=0% 0.98GB/s cpu=649 ok st=0.2 29s
farm100:1 n=100427/1026 late=36293/430 lat=239/396 acc=246/427 dead=0% 0.77GB/s cpu=112 ok st=0.0 7s
filters90:10 n=13590/135 late=4/1 lat=117/238 acc=126/254 dead=0% 1.34GB/s cpu=201 ok st=0.1 13s
filter:4 n=15311/0 late=14013/0 lat=391/641 dead=72.8% 3.43GB/s cpu=20 ok st=0.0 5s
readout:4 n=533064/0 late=526739/0 lat=482/938 dead=77.8% 2.95GB/s cpu=20 ok st=0.0 5s
storage:4 n=6768/6768 late=6318/6318 lat=568/3592 acc=568/3592 dead=71.3% 1.41GB/s cpu=38 ok st=0.0 11s
reference:4 n=97869/969 late=96775/956 lat=1723/2652 acc=1770/2719 dead=18.5% 13.99GB/s cpu=590 ok st=0.0 23s
thousand22:4 n=69465/734 late=68718/728 lat=2775/4309 acc=2718/4865 dead=20.8% 7.75GB/s cpu=388 ok st=0.0 25s
farm137:10 skipped
roof 15.865 GB/s

5fa6ba4a, round 1
farm100:60 n=5359764/53249 late=5279098/52658 lat=2047/3025 acc=2116/3144 ovh=1982/2949 dead=10.7% 0.86GB/s cpu=1858 occ=71.2/95.7% ok st=0.2 71s
farm100:1 n=100053/977 late=56765/670 lat=279/780 acc=353/841 ovh=199/696 dead=0% 0.64GB/s cpu=134 ok st=0.6 7s
megahertz:60 n=60007993/3001157 late=0/0 lat=20/52 acc=22/55 ovh=20/52 dead=0% 0.13GB/s cpu=537 occ=0.9/0.9% ok st=0.0 71s
filters95:60 n=86466/877 late=5409/74 lat=180/365 acc=188/364 ovh=102/274 dead=0% 1.44GB/s cpu=1111 occ=9.9/10.4% ok st=0.1 63s
filters90:10 n=13754/150 late=2312/45 lat=199/395 acc=221/342 ovh=119/302 dead=0% 1.35GB/s cpu=201 ok st=0.1 12s
farm137:10 n=983944/9789 late=958034/9613 lat=3205/4143 acc=3303/4227 ovh=3146/4063 dead=28.2% 0.72GB/s cpu=466 ok st=0.5 20s
filter:4 n=36756/0 late=0/0 lat=164/207 ovh=164/209 dead=34.5% 8.83GB/s cpu=36 ok st=0.0 5s
readout:4 n=1153712/0 late=431626/0 lat=231/459 ovh=231/461 dead=51.9% 6.80GB/s cpu=44 ok st=0.0 5s
storage:4 n=11456/11456 late=9936/9936 lat=326/782 acc=326/782 ovh=328/786 dead=52.1% 2.62GB/s cpu=51 ok st=0.0 10s
reference:4 n=99453/1034 late=98255/1032 lat=2022/2857 acc=2064/2900 ovh=2032/2884 dead=17.6% 13.45GB/s cpu=228 ok st=0.0 10s
grouped:4 n=90403/920 late=89243/910 lat=2210/3535 acc=2200/3546 ovh=2228/3539 dead=54.7% 12.85GB/s cpu=176 ok st=0.1 10s
thousand22:4 n=51545/515 late=50911/511 lat=7459/13492 acc=7688/13557 ovh=7471/13500 dead=41.2% 2.39GB/s cpu=657 ok st=0.1 25s
thousand11:4 n=37204/324 late=34647/303 lat=2059/4956 acc=2089/4810 ovh=2032/4915 dead=15.3% 4.54GB/s cpu=366 ok st=0.0 15s
roof 17.042 GB/s

35c09291, round 2
farm100:20 n=2002239/19935 late=9792/141 lat=168/261 acc=169/269 dead=0% 0.99GB/s cpu=587 ok st=0.0 27s
farm100:1 n=100411/975 late=3781/48 lat=181/333 acc=182/377 dead=0% 0.81GB/s cpu=109 ok st=0.0 8s
filters90:10 n=13755/139 late=5/0 lat=117/232 acc=117/224 dead=0% 1.36GB/s cpu=204 ok st=0.0 12s
filter:4 n=16800/0 late=15673/0 lat=361/570 dead=70.2% 3.81GB/s cpu=21 ok st=0.0 5s
readout:4 n=432864/0 late=423567/0 lat=627/1292 dead=81.9% 2.21GB/s cpu=19 ok st=0.0 5s
storage:4 n=9312/9312 late=8834/8834 lat=522/599 acc=522/599 dead=60.4% 2.05GB/s cpu=34 ok st=0.0 9s
reference:4 n=96569/962 late=95592/955 lat=1777/2732 acc=1845/2788 dead=19.6% 13.93GB/s cpu=217 ok st=0.0 10s
thousand22:4 n=71145/721 late=70381/718 lat=2671/3729 acc=2705/4052 dead=19% 7.55GB/s cpu=397 ok st=0.0 25s
farm137:10 n=1372160/13767 late=1347958/13557 lat=602/2136 acc=616/2204 dead=0% 1.27GB/s cpu=373 ok st=0.1 18s
roof 14.758 GB/s

5fa6ba4a, round 2
farm100:60 n=5126148/51610 late=5083514/51345 lat=2177/3066 acc=2253/3205 ovh=2097/2982 dead=14.5% 0.82GB/s cpu=1861 occ=83.3/96.0% ok st=0.2 71s
farm100:1 n=100633/1011 late=43378/575 lat=234/572 acc=269/579 ovh=152/487 dead=0% 0.72GB/s cpu=125 ok st=0.0 6s
megahertz:60 n=60011032/2998520 late=0/0 lat=19/54 acc=21/58 ovh=19/54 dead=0% 0.13GB/s cpu=524 occ=0.9/0.8% ok st=0.0 72s
filters95:60 n=86337/849 late=4122/72 lat=177/319 acc=186/370 ovh=99/221 dead=0% 1.43GB/s cpu=1114 occ=9.7/10.2% ok st=0.1 63s
filters90:10 n=13533/145 late=4257/55 lat=224/466 acc=237/436 ovh=145/397 dead=0% 1.32GB/s cpu=199 ok st=1.0 12s
farm137:10 n=1022431/10281 late=1000996/10113 lat=2871/3615 acc=2929/3740 ovh=2818/3539 dead=25.4% 0.76GB/s cpu=456 ok st=0.2 19s
filter:4 n=36567/0 late=0/0 lat=163/194 ovh=164/195 dead=34% 8.79GB/s cpu=34 ok st=0.0 5s
readout:4 n=1064458/0 late=504260/0 lat=240/566 ovh=242/573 dead=55.6% 6.35GB/s cpu=42 ok st=0.0 5s
storage:4 n=11065/11065 late=9568/9568 lat=309/820 acc=309/820 ovh=311/820 dead=54.1% 2.55GB/s cpu=50 ok st=0.0 10s
reference:4 n=94238/954 late=93592/951 lat=1955/2789 acc=2029/2905 ovh=1966/2818 dead=21.7% 12.87GB/s cpu=226 ok st=0.0 10s
grouped:4 n=83054/861 late=81981/850 lat=2406/3566 acc=2396/3729 ovh=2425/3572 dead=58.4% 12.32GB/s cpu=166 ok st=0.0 10s
thousand22:4 n=52501/559 late=51750/553 lat=4604/9617 acc=4923/9465 ovh=4588/9679 dead=40.6% 3.73GB/s cpu=544 ok st=0.0 21s
thousand11:4 n=38058/379 late=35941/364 lat=2142/5911 acc=2363/5904 ovh=2130/5898 dead=13.7% 4.34GB/s cpu=391 ok st=0.0 16s
roof 15.034 GB/s

35c09291, round 3
farm100:20 n=2000244/19938 late=61183/806 lat=173/330 acc=175/348 dead=0% 0.99GB/s cpu=600 ok st=0.0 27s
farm100:1 n=100163/967 late=1211/12 lat=169/282 acc=172/307 dead=0% 0.83GB/s cpu=103 ok st=0.0 7s
filters90:10 n=13581/137 late=1/0 lat=112/224 acc=116/207 dead=0% 1.34GB/s cpu=197 ok st=0.0 12s
filter:4 n=16256/0 late=14917/0 lat=387/603 dead=71.2% 3.67GB/s cpu=21 ok st=0.0 5s
readout:4 n=410486/0 late=395441/0 lat=522/1627 dead=82.9% 2.18GB/s cpu=18 ok st=0.0 5s
storage:4 n=8768/8768 late=8299/8299 lat=563/632 acc=563/632 dead=63.8% 1.91GB/s cpu=33 ok st=0.0 9s
reference:4 n=93271/924 late=92366/916 lat=1960/2908 acc=2001/2981 dead=22.1% 12.62GB/s cpu=228 ok st=0.0 10s
thousand22:4 n=73392/714 late=72755/706 lat=2671/4792 acc=2722/4793 dead=17% 8.23GB/s cpu=420 ok st=0.0 27s
farm137:10 n=1370872/13771 late=1299974/13172 lat=531/2646 acc=538/2675 dead=0% 1.26GB/s cpu=369 ok st=0.0 17s
roof 15.339 GB/s

5fa6ba4a, round 3
farm100:60 n=4109212/40875 late=4070048/40607 lat=2855/3697 acc=2959/3875 ovh=2785/3637 dead=31.5% 0.65GB/s cpu=1799 occ=88.3/96.9% ok st=1.3 71s
farm100:1 n=100630/1036 late=63911/754 lat=318/878 acc=396/1056 ovh=236/803 dead=0% 0.61GB/s cpu=137 ok st=0.9 7s
megahertz:60 n=59998005/2995349 late=0/0 lat=20/56 acc=21/58 ovh=20/56 dead=0% 0.13GB/s cpu=536 occ=0.9/0.9% ok st=0.0 71s
filters95:60 n=86214/905 late=62622/685 lat=1001/2012 acc=1058/2090 ovh=926/1917 dead=0.359% 1.39GB/s cpu=1013 occ=19.2/79.4% ok st=3.3 65s
filters90:10 n=13576/137 late=13175/134 lat=1450/2065 acc=1575/1992 ovh=1376/1999 dead=0.274% 1.10GB/s cpu=188 ok st=4.5 14s
farm137:10 n=906648/8988 late=892345/8910 lat=3478/4256 acc=3551/4338 ovh=3408/4194 dead=33.9% 0.64GB/s cpu=459 ok st=1.8 20s
filter:4 n=35008/0 late=0/0 lat=172/216 ovh=174/217 dead=37.7% 8.36GB/s cpu=34 ok st=0.0 5s
readout:4 n=1073165/0 late=443472/0 lat=234/515 ovh=236/516 dead=55.3% 6.32GB/s cpu=42 ok st=0.0 5s
storage:4 n=11366/11366 late=9915/9915 lat=325/850 acc=325/850 ovh=328/850 dead=53.3% 2.59GB/s cpu=50 ok st=0.0 10s
reference:4 n=93741/959 late=92751/953 lat=2083/2863 acc=2198/3182 ovh=2097/2884 dead=21.8% 13.03GB/s cpu=228 ok st=0.0 10s
grouped:4 n=95564/936 late=94400/926 lat=2238/3156 acc=2275/3237 ovh=2261/3178 dead=52.2% 13.13GB/s cpu=173 ok st=0.0 11s
thousand22:4 n=54359/536 late=53834/534 lat=5456/10445 acc=5915/10440 ovh=5439/10486 dead=38.1% 3.16GB/s cpu=583 ok st=0.7 23s
thousand11:4 n=36813/368 late=35044/350 lat=2417/6423 acc=2408/6460 ovh=2425/6423 dead=16.9% 4.07GB/s cpu=411 ok st=0.2 17s
roof 16.181 GB/s
```

## Figures of intermediate commits

The performance page had these tables before the final runs. "Now" is 5fa6ba4a unless stated, and "before" is 35c09291.

| Run | Build | Dead time, % | Median, ms | p99.9, ms | p99.9 of accepted events | Overhead, median / p99.9 | Result |
|---|---|---|---|---|---|---|---|
| `megahertz:60` | Now | 0, 0, 0 | 20, 19, 20 | 52, 54, 56 | 55, 58, 58 | As the latency | **Rated** |
| `farm100:60` | 91fe11d2 | 0, 0, 0 | 104, 92, 94 | 247, 221, 197 | 269, 243, 209 | 26 / 141, 17 / 120, 18 / 79 | **Rated,** in two of three runs |
| | b489a417 | 0, 0, 0 | 92, 111, 115 | 186, 430, 566 | 196, 494, 629 | 17 / 65, 25 / 340, 29 / 483 | **Held;** one run is in time |
| `farm100:20` | Before | 0, 0, 0 | 188, 168, 173 | 955, 261, 330 | 953, 269, 348 | | |
| `farm137:20`, timers for workers | b489a417 | 0, 0, 0 | 97, 97, 149 | 224, 219, 1,090 | 234, 231, 1,094 | 21 / 126, 20 / 111, 55 / 999 | Two runs are in time, but too short to rate |
| `farm137:10` | Before, two runs | 0, 0 | 602, 531 | 2,136, 2,646 | 2,204, 2,675 | | |

`farm100` takes about 245 µs of CPU time an event, which leaves 6 of the 32 cores free. It missed the limit in each run with steal: 1.2, 0.0 and 0.1 vCPUs waited for the hypervisor in the first row,
0.0, 0.8 and 1.1 in the second, and 0.1, 0.1 and 0.5 for `farm137`. "Before" ran in another sitting. Real workers do not fit this host at 137 kHz, so
[a patch](../bench/prototypes/timer_slots.patch) runs the selection in the filter, and holds each verdict for its time.

#### On a faster host

The same `farm100` takes under 200 µs an event on 32 vCPUs of an Intel Xeon. These runs are of commit c4a30bc0, which did not yet pin filters to cores. The audits were clean.

| Run | Dead time, % | Median, ms | p99.9, ms | p99.9 of accepted events | Overhead, median / p99.9 | Result |
|---|---|---|---|---|---|---|
| `farm100:60` | 0, 0, 0 | 86, 86, 97 | 165, 165, 4,035 | 167, 168, 4,033 | 11 / 32, 11 / 37, 13 / 3,965 | **Rated,** in two of three runs |

#### Events of 1 MB

These runs are of commit 2b6178a7, on the same type of EPYC (family 25). "Before" ran in other sittings. `thousand` has 400 synthetic sources and 580 filters of 32 slots,
a selection that sleeps for 20 ms, and keeps 1%. None of these farms uses slot pools.

| Run | Build | Median, ms | p99.9, ms | p99.9 of accepted events | Overhead, median / p99.9 | Result |
|---|---|---|---|---|---|---|
| `filters95:60` | Now | 112, 112, 110 | 234, 231, 232 | 253, 249, 244 | 31 / 114, 33 / 103, 30 / 112 | **Rated:** no dead time, and 1 of 2,739 accepted events late |
| `filters90:10` | Now | 102 | 220 | 219 | 22 / 94 | |
| | Before | 117, 117, 112 | 238, 232, 224 | 254, 224, 207 | | |
| `production_filters.toml` at 1,445 Hz, with its 10 Gbit/s links and the generator, 20 s | Now | 107 | 230 | 210 | 27 / 100 | |
| `thousand` at 8 kHz, 4 s | Now | 73 | 323 | 274 | 55 / 279 | Late only at the start |
| | Before | 94 | 578 | 511 | | |
| `thousand22:4` | Now | | | | | 7.04, 7.90 GB/s |
| | Before | | | | | 7.75, 7.55, 8.23 GB/s |
| `reference` at 13 kHz, about 0.8 of the roofline below, 20 s | Now | 112 | 236 | 273 | As the latency | Late only at the start |

[The journal](large-events.md) has the profiles and the variants.

#### Saturated throughput

These runs of 4 s use the trigger generator, synthetic sources and events of 1 MB, except for `readout`. Each is overloaded, so
the figures are not rated rates. They are the GB/s that were built and committed, including the start of the run. In the first three rows, "now" is commit 91fe11d2, in another sitting than "before".

| Case | Shape | Offered | Now | Before |
|---|---|--:|---|---|
| `filter` | One filter of 8 slots, 4 sources, nothing kept | 14 | 8.36, 8.62, 8.93 | 3.43, 3.81, 3.67 |
| `readout` | One source of 25 kB, 6 filters, nothing kept | 15 | 6.11, 6.79, 6.97 | 2.95, 2.21, 2.18 |
| `storage` | 4 sources and 6 filters; each of two storage nodes writes every event to tmpfs | 6 | 1.83, 2.25, 2.45 | 1.41, 2.05, 1.91 |
| `reference` | 400 sources, 32 filters, a selection that takes no time, 1% kept | 30 | 13.45, 12.87, 13.03 | 13.99, 13.93, 12.62 |
| `grouped` | The same, with the sources in 10 processes | 50 | 12.85, 12.32, 13.13 | |
| Roofline | Plain TCP with checksums: 400 senders, 64 receivers, 64 events in a request, 3 s | | 17.0, 15.0, 16.2 | 15.9, 14.8, 15.3 |

## The final figures

[The performance page](../docs/reference/performance.md) has the final sets of fb29ad0c. These are all other sets, mostly of the commits just before it, on several EPYC hosts of family 25. Latencies are the median / p99.9 in ms, and every audit was clean.

**A new virtual machine is slow until its memory has been touched** ([measurement](storage-write-queues.md#what-limits-a-saturated-node-on-tmpfs)). `thousand` needs 45 to 60 GB, and I nearly took its dead time on new machines for a regression. Earlier sets in this file did not touch the memory first.

| Runs | Memory | New code | 35c09291, in turn |
|---|---|---|---|
| `thousand`, 11 kHz, 20 s, 3d9bedcf | New | 1,177 / 4,706, 9% dead time | |
| The same, 15 s, with about 4 vCPUs of steal | Mostly touched | 27% and 19% dead time; 2% at 8 kHz | 14% and 19%; 7% at 8 kHz |
| `reference`, 12 kHz, 10 s, on that host | Mostly touched | 90 / 207 | 569 / 2,094 |
| `thousand`, 11 kHz, 20 s, soon after 3d9bedcf | Touched | 146 / 1,271, no dead time | |
| The same, 10 s, soon after f041a100 | Touched | 107 / 495, 114 / 356, 148 / 814 | 163 / 1,276, 103 / 885, 119 / 824 |
| `reference`, 12 kHz, 30 s, likewise | Touched | 78 / 192, 83 / 223, 86 / 205 | 78 / 171, 82 / 174, 86 / 260 |
| 20 s at the best known rate, 3d9bedcf | New | `production_farm` 90 / 199, `production_filters` 104 / 219, `production_tail` 93 / 194, `reference` 113 / 256, `slow_manager` 125 / 285, `incast` 0.48 GB/s | |
| 20 s at twice that, in GB/s, soon after 3d9bedcf | Touched | In that order 1.19, 1.46, 1.40, 13.31, 0.99, 0.48. `thousand` 11.35, `straggler` 9.93, and 45 s of `failures` 9.94 | |
| Short runs of 7e6be13c | Touched | `farm100` 104 / 230 with 0.5 vCPUs of steal, `filters95` 165 / 341 with 3.0, `megahertz` 16 / 60, `readout` 5.76 GB/s, `filter` 3.09 GB/s | |

The first 60 s run of `reference` at 12 kHz had a stall of about 5 s, which I did not trace. `run_scenarios.py` calls `straggler` at 5 kHz "not held" although it has no dead time, presumably because the lag raises the occupancy late in the run.

**Saturated runs have a slow mode.** After the 3.09 GB/s of `filter`, 569bfeee ran in turn with 91fe11d2, nine times each. It had 3.67 once and 8.14 to 8.96 otherwise, against 8.19 to 9.18. Then `reference` had 7.28 and 9.98 GB/s in the final set.
A slow run uses proportionally less CPU time, and its builds take longer. I suspect that the pull window stops growing, because only responses within 5 ms enlarge it. That was not tested.

Saturated `reference` then ran nine times each for f7772062 and fb29ad0c, in turn: 3.8 to 9.9 GB/s, and 3.6 to 9.9. So the last commits are not the cause. Only 56 GB had been touched, and the runs held 69 to 87 GB, the slow ones most.
In those, the filters took 4 to 6 cores and the readouts 11 to 14. So for `reference`, page faults of readout buffers that grow under overload are a second suspect. 35c09291 did not run on that host.

**The second suspect is right for `reference`, at least in part.** On a new machine, fb29ad0c ran six times with defaults and six times with `readout.outage_time=0s`, in turn.

| Setting | GB/s |
|---|---|
| Default | 6.59, 9.64, 10.97, 7.88, 11.31, 11.41 |
| `0s` | 11.06, 12.13, 12.06, 11.88, 12.23, 12.35 |

The default was slower in every pair, by 7 to 40%; the first run also paid for new memory. Without outage memory, the rate is about that of 35c09291. So that feature cost throughput under a heavy overload, and no
measurement of it had looked there. I did not establish whether the readouts take the overload for an outage and grow, or pay for the feature in another way. Count the growth in such a run first.
It is not fixed: a change to the rule for outages needs the whole fault campaign again.
