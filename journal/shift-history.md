# The shift's history, and live samples

## Where alarms are kept

At cbf6d5c a storage outage or a failover left no trace, and a new tab lost the plots after a failover.

| Option | Why not, or why |
|---|---|
| A file on each manager | Managers have no durable state, and the history would be split among them |
| Keys in etcd | They would need their own trimming, archive and restoration |
| A ledger record (chosen) | It is replicated, archived, copied with a run, and kept in the run's summary after retirement |

A notice carries the time at which it was observed, because the most useful one, `log_unavailable`, cannot be
committed until its cause has ended. A manager sends its notices through the API to whichever manager is active
by then. Delivery is at least once, and the reader drops repetitions.

Standbys first copied the set of open alarms once a second. The first failover test killed the manager within
that second, and the alarm was never cleared in the log. The open alarms are now part of the ledger state. The
plots and the uncommitted notices are still copied, since losing a second of them does little harm.

## Cost of a query

The queries read one summary for each run that they report. The current run has no summary file, so each storage
node extends its index every 30 s. Otherwise the first query of a 10-hour run would read 3.6 million entries.

`bench/data/measure_shift.py` gave these medians of 51 whole commands, in ms. It ran on a 32-core virtual machine with
a load average near 100, with runs of a fraction of a second.

| Command | After 20 runs | After 1,000 runs |
|---|---|---|
| `status`, for comparison | 23 | 26 |
| `runs --limit 20` | 27 | 31 |
| `log --limit 40` | 26 | 31 |
| `good-blocks --run LAST` | 26 | 29 |
| `good-blocks`, all runs | 26 | 43 |

A first version of the script timed each command in turn, and showed 94 and 123 ms for two of them after 500 runs.
With the commands interleaved, the difference vanished.

## Latency of an earlier run

A latency needs the ledger and the trigger record, which are on different nodes, so no run summary has it.
A histogram in each luminosity record would be cheap to read, but a manager loses its part at a failover,
exactly when the tail is made. A storage node therefore computes the quantiles with the audit's code. That
reads the whole trigger record, 14 GB for ten hours, so the console does it only on a click.

## Live samples

Only filters see rejected events. They have no port, and fragments must not pass through managers, so the samples
go through a storage node.

| How events are chosen | Why not, or why |
|---|---|
| Ask one filter for its next verdict | That favours slow events, and the filter may be idle |
| Give all filters a prescale | After a stall the measured rate is 0, and the whole backlog would be sent |
| Give all filters ranges of event numbers, with one event from each group (chosen) | The count is bounded whatever the rate does, and the choice is independent of the event |

A unit test found a flaw in the last: when the event rate fell from 100 kHz to 100 Hz, the range already requested
lasted for minutes, and 29 samples came instead of 1,000. A range that reaches too far ahead is now replaced.

The same script measured a subscriber at the 20 MB/s limit, with 1 MB events at 500 Hz. These are the medians of
six alternating pairs of 10 s:

| | No subscriber | 19.5 samples/s |
|---|---|---|
| Cores of all filters | 0.12 | 0.14 |
| Cores of all storage nodes | 0.05 | 0.09 |

The copies cost the same at any event rate. Each event also costs a filter one comparison for each of some 30
open requests, and one in all without a subscriber.

## The console's dialog

A name field on the page kept the previous shifter's name, and `confirm()` did not fix the run. One dialog for
every command solves both, and also asks for the token and for `force`. Alarms moved the buttons on a phone because
they stood above them. Now nothing above the buttons changes its height.
