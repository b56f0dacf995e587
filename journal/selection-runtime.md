# A selection that runs as a program must also run in a worker

## Problem

Two reports had one cause: a worker is not the program that the selection's authors test. Under `ulimit -s unlimited`,
41% of the events got a false `selection_error`, and a selection with its own `libstdc++` did not load. Instead of fixing
these two, we listed what differs between a program and a library that a worker opens, and tried each with real software.

| Selection | At 35c09291 | Cause | Now |
|---|---|---|---|
| Built with GCC 14, using `std::chrono::get_tzdb` | `GLIBCXX_3.4.32 not found` | The worker had loaded the system's runtime, and the loader reuses a SONAME | The worker's runtimes are static |
| Embeds Python and imports NumPy | `create` fails | `RTLD_LOCAL` hides `libpython` from extension modules | `RTLD_GLOBAL` |
| Links jemalloc | `cannot allocate memory in static TLS block` | `dlopen` has a reserve of under 2 KiB | The worker restarts itself with a larger reserve |
| 32 MiB of stack, 4 threads, no stack limit | Crashes in three of four slots | glibc gives a thread 2 MiB if there is no limit | 1 GiB |
| Initializes itself for 40 s in its first event | Every event is flagged | The first event had 11 s | It has `create_timeout` |

Each row has a test in `test_selection_runtime.py`. The first three also ran with the real libraries.

## Options

**Preloading the selection** (`LD_PRELOAD`) looked like the general answer. It is not: the loader searches breadth first, so the
worker's own dependencies still come before the selection's. It would give only the exact static TLS, and it reports errors as
text on standard error. For the same reason, a selection's `malloc` does not replace the C library's in either design.

**A fixed large TLS reserve** needs no restart, but is taken from every thread's stack. Libraries that ask for small stacks
would then fail. Doubling from 4 KiB costs a selection that needs it a few `exec` calls, before any constructor has run, and costs the others nothing.

**Two unwinders.** With a static `libgcc`, an exception that a selection throws through the C interface is raised by one
copy and caught by the other. By reading libgcc, the second copy asserts if it has never filled its register table, so the worker uses it once at its start.

## Initialization or a hang?

From outside, a first `select` that initializes looks like one that hangs. Every hanging event replaces its worker, so in a
burst each next one is a first event. With 10 s more for each, 150 consecutive hanging events on two slots had not ended after 400 s.

| Option | Why not |
|---|---|
| Twice the longest first event so far | Our first idea, and it had [already failed](bugs/04-05-replacement-worker-timeout.md): an initialization that has become slower is killed forever |
| Warm up each new worker with a saved event that succeeded | Exact, but it selects one event without bound, under conditions that may be gone, and selections that count events would be wrong |
| Let the doubtful worker run on, and give its slot a new one | Exact, but the event keeps its credit, so the filter gets no more work. A spinning hang also takes a core |
| A flag in the plug-in's table | Exact, but only for selections that are rebuilt |

We chose the full time by default, and the measured time only after a new worker of that slot has used the full time in vain.
Every 32nd then gets the full time again, so a slow initialization recovers. The 150 events take 119 s (96d4b4e: 87 s), in one run on a loaded host, and
exactly these are flagged.

**What remains.** If an initialization becomes more than twice as slow directly after two consecutive hangs, up to 31 healthy events in that slot are
stored whole and flagged. None is rejected or lost. A hang in the very first event of all slots of a filter now holds them for `create_timeout` instead of 10 s.
