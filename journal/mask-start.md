# Where a mask begins

**The rule.** An event that fired before a mask was requested keeps every fragment that a working readout holds.

The start used to come from the manager's last reports, cut off at the ledger's trigger count. Four different outages made one of these stale, and each cost hundreds or
thousands of fragments: [of etcd or the trigger node](bugs/mask-after-stall-discards-held-fragments.md), [of the manager](bugs/mask-at-failover-discards-backlog.md), and
[of the path between readout and managers](bugs/mask-of-missed-readout-discards-fragments.md). Earlier fixes had added one condition for each outage that a tester had found.

`MaskStartFinder` now serves operators and automatic masks alike, and uses only evidence that is newer than the request.

| Evidence | The mask begins |
|---|---|
| A report that echoes a manager's time after the request | After the last fragment that the readout holds |
| No such report, but a filter reaches the readout | At a trigger count that covers the request's run time |
| The manager and the filters' probes have missed the readout for 0.6 s, or for three probe intervals | After the decided events |
| Nothing for 3.2 s, as when no filter runs | At that trigger count, which loses nothing |

The start never exceeds such a count, because a wild fragment proves no trigger. The mask then waits until the ledger's count covers its start, so that every later manager knows that it has begun.

## If the trigger node is out

| Option | Result |
|---|---|
| Begin at the ledger's count | The bug |
| Wait for the trigger node | Chosen for automatic masks: no event beyond the ledger's count can be decided anyway. For a command, the wait would have no bound |
| Refuse the command | Chosen only if the readout does not report either, so that nobody knows what has fired |
| After 3.2 s, begin beyond the ledger's count | Chosen for commands. It is what `--from-event` does, and takes effect when the trigger node has counted that far |

A trigger node that answers but misses the readout may need the mask to complete its count. The mask then begins at the count that it has.

## Rejected

- **The time at which a report arrives.** A manager that was paused reads old reports at a new time. So a readout echoes the manager's clock.
- **The readout's credit as a bound.** It lies beyond the fired events, and a held trigger never reaches it.
- **`resolved_below` alone.** It stops at a dropped fragment for `readout.gap_timeout`, although the later ones are held.
- **The trigger node as a witness that the readout works.** If no filter reaches the readout, its fragments enter no event either way.

## Cost

`ctl mask` takes up to one report interval (100 to 160 ms) and one commit longer, and about 0.8 s for a readout that has just died. An automatic mask of a readout that still
reports takes one report interval longer, unless its source is silent. If only the filters reach the readout and its source has failed too, the events since that failure are stored whole, and not selected.
