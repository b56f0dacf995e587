# Tests on real processes failed about once in each CI run

CI failed twice in a row, each time on other tests that passed when repeated. The suites have over 1,000 tests, so a cause with a chance of 1 in 1,000 fails most runs.
I ran the suites twice on a host with 6 to 10 runnable threads for each core. The runs had 8 and 37 failures among 1,050 tests.

| Symptom | Cause | Fix |
|---|---|---|
| A slowed manager ended with SIGSEGV and an empty log | The testbed's preloaded library resolved `syscall` in a guarded static. A contended guard waits by calling `syscall`, so a second thread recursed until its stack overflowed. The speed factor's signal widened that window from microseconds to 20 ms | The pointer is an atomic without a guard. `survive_concurrent_first_calls_of_interposed_function` crashed without the fix |
| `Address already in use` on port 21011 | `talvik up` prefers the default ports, and its lock ends with it. A test that starts nodes without a launcher can then share them with another test | The harness holds the launcher's locks for 128 ports, for the whole test |
| A wait for "no alarm" timed out | Other programs wrote to the host's disk. That raises `disk_filling`, which lasts for 10 minutes | The harness omits the two alarms, except in the tests that have disks of their own |
| Three tests of the trigger record | They restored a directory, removed a FIFO or killed a node in a race with the cluster | Atomic renames, and an unreadable directory that holds the retirement |
| A wait for `data_loss` timed out, on an idle host | The test deleted both copies under running nodes that scrub every second. The files' creation times show that one node restored its copy, and the other then restored from that one | The test deletes them while the cluster is down |
| A storage stall had no dead time to charge | Rejections now commit without storage. With 1% kept, 51 events waited in a buffer for about 200, which filled only by chance | That case may have no dead time, and a new one with 10% kept must have some. I first only raised the fraction, which a second reader found narrower |
| A stop that did not end | [A race in the test](new-rolling-domain-change.md) | Two tests replace it |
| Dead time charged to `manager_cpu` or `unknown`; a run of 1 s without a trigger | The host did stall the nodes for seconds | None. These tests still need a host that is not overloaded |

**Wrong guesses.** I took the crash for a bug of the saturated manager, ran that test 160 times without a failure, and began a build with AddressSanitizer. The empty log was the clue: the process had died
before it logged `started`. My first reproduction hung, because creating a thread needs a lock that the blocked `dlopen` holds. I also expected the polling with `talvik status` to be most of the suites' load,
but all `talvik` processes together took 30% of the host.

**Not known.** The second CI run also failed in `regressions`, and its output was cut off. I saw the port collision and the wait for `data_loss` in that suite. Its duration of 286 s fits a timeout of 180 s, as in the second.

**Rejected.** Repeating failed tests in CI would have hidden the crash. Running the three real-time suites one after another would take CI past 35 minutes.
