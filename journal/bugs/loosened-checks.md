# Checks that excused too much

A reader (model) of the history up to 96d4b4e listed 17 checks that had been loosened, or were wider than their reason. This is their state.

| # | What was excused | State |
|---|---|---|
| W1 | Misnumbered fragments in any run with a trigger restart, and blame for an outvoted source | Removed with [6.2](06-02-majority-stamp.md) |
| W2 | Events without an outcome, and all counters, after the hardware's power loss | Narrowed with [6.1](06-01-power-loss.md), to events without a majority of witnesses. Its vetoes and dead time may still be too low |
| W3 | The counter of a source that answers only a rare type | Removed with [7.7](07-07-partial-source-counter.md) |
| W4 | A lagging counter with little credit, and a lasting mask of source 0 | Removed with [7.10](07-10-little-credit.md) and [7.9](07-09-small-front-end.md) |
| W5 | `measure_fill.py` compared only sums, and never the recovery time | Removed: each failure must meet each limit. Not run again; the recorded fill with 400 sources would fail, with two recoveries of 1.1 s. README lists slow recovery |
| W6 | `late hold` after a trigger restart | Narrowed to hardware that its node does not drive, which is the open bug [7.11](07-11-triggers-after-stall.md) |
| W7 | Any loss of a source that a test marks as faulty | Narrowed to the fragments that a stall delayed, or whose read a fault changed, and the numbers that those claim |
| W8 | Losses in every run so far after one replaced or damaged trigger disk | Narrowed to the runs whose files changed, and the events issued before a restart. A mask or a down record excuses only the events issued before it ended. A corrupt byte excuses the dead time and the vetoes of one luminosity block. A fault excuses no lost record of [a later event](test-review.md) |
| W9 | Late events in generated farms with packet loss or slow nodes | Removed: each farm meets the limits as drawn. With other seeds of the simulator, 1 of 216 runs had one event at 263 ms (farm 2, seed 33, 0.43% loss) |
| W10 | Dead time while a front end stays broken | Bounded again in `BackOffWhileFrontEndStaysBroken`. `ResyncQuicklyAfterMissedTrigger` still subtracts the hold before its own command |
| W11 | The diagnosis of a paused, masked and unmasked readout had lost its row | Restored as `paused_and_masked_readout` |
| W12 | Responses 150 ms late; sources that lose every fragment; 0.5 s for each stall of the host; alarms before the run | See below |
| W13 | Any number of wrongly bad blocks; the alarm in the log | Each flag now needs its reason, and `DEAD_TIME` that of the hardware's log. The log is checked again |
| W14 | A start that omits 1 s if the trigger and the managers restart; the trigger's own clock as evidence after any fault; 100 ms of latency in a whole run | The first is removed. The second needs a fault on the path of the triggers, and the third an outcome after the restart |
| W15 | Any resync after one desynchronization; any number of attempts after any failover; 1 s for the times of faults | A resync needs a cause since the previous one, and attempts a failover during that event. A long outage excuses no loss before its timeout. **The 1 s stays**: a process needs time to start and connect, which no record measures, and on a starved host it is needed. The simulator checks `down` and holds with exact times |
| W16 | `stop_run` accepts one decided event every 8 s | Removed: the whole stop also has the limit of a backlog |
| W17 | Every simulated prune is forced | Removed: the simulator also prunes with receipts |

**W12.** A row with 150 ms is back, but it requires only the alarm, and no blame for a healthy node. The old row failed in one of four runs on
a loaded host, where its buffer of 30 kB really was too small: 3.5 s were `readout_buffer`. A source that drops every fragment is charged as `readout_lag` until it is down, which is all that a
measurement shows; it and one that misnumbers every fragment have rows now. A stall of the host excuses five times its length, and at most
0.5 s more than that length. Before the run, only the alarms of a node that has not started yet are ignored.

## Checks that the fixes had loosened

- **Paused time.** A stopped run was allowed its whole drain, or anything if the launcher had stopped it. It is now allowed the time from the
  stop to its end. There was no lower bound, so a pause that counted as dead time passed. `start_delay` and `paused_vetoed` had no upper bound.
  A tester (model), timeline part, found these.
- **Rejected:** to bound `start_delay` by the time at which the client heard of the start. A starved client hears late, so the bound uses the time
  of the command. For the same reason, the lower bound takes the ledger's times of the commands, and widens them only to what the client's clock proves.
- **`max_masked`.** The simulator did not count an operator's mask with any scheduled end. It now omits only one that begins or ends within the granted
  triggers, and decides by itself which mask is automatic. `planted_uncounted_mask` shows that it catches the difference.
- The history check took an automatic mask for an operator's once a command had scheduled another one. That would have been a false violation.
- The expected failure of [the drain through a full link](new-drain-through-full-link.md) now needs one of four more seeds to pass.

## Simulator checks that a second reading found too wide

A tester (model), hardware part, [read them](test-reviews-by-testers.md#hardware).

| Check | It now requires |
|---|---|
| `unjustified resync` | A cause since the last resync: a missed trigger, a faulty fragment, or 8 replaced triggers that one source received without a valid fragment between them. An earlier missed trigger no longer excuses a down record or a mask either |
| `wrong type` | For an unknown type in the selection that commits, an assignment without the record that could commit |
| `unbalanced` | That an unmasked readout really took the misnumbered fragment. The proposed `witnesses == get_bit(0)` can never hold, because that set has only intact fragments |
| `no progress` | The backoff of masks starts again after a minute without one |
| `wrong mask` | Two restarts of the trigger, without which no readout can give a replaced trigger back. It still does not show which readout held it |

## A dispute when every front end lags

`false alarm` allowed no `reading_error` with correct hardware. In [seed 30027492](failing-seeds.md), the last events had no records, and the
counters of all front ends lagged. In general no node can tell that from a jump of the hardware's counter, and the manual prescribes a dispute.
The check now allows only that message, for a count whose last event overflowed the record queue and follows a missed trigger in every
front end, by the hardware's own log. It still caught the false overrun that followed in the same seed. `unbalanced` is unchanged.
Seed 60004162 added a second way to lose that record: an earlier trigger process acknowledged it, and the disk lacks it.

Seeds 31002421 and 31002559 added [one case each](failing-seeds.md#errors-of-the-simulator) to `reused number` and `release before commit`.

## Three exemptions that were wider than their reasons

A tester (model), generations part, found them by reading. No planted bug exercises the added conditions.

| Check | It had allowed | It now also requires |
|---|---|---|
| `false alarm` | An endless alarm, any `from event`, a single readout and unequal lags | The run stopped at most 30.1 s ago, if at all. At least two front ends, and most, lag equally. The trigger process has read no record of the disputed events |
| `reused number` | A replacement within the interval of any `TriggerRestart` | The restart has `is_record_lost`, and a fault has corrupted a byte of that run's record. `damaged_blocks` was tried as the condition, but it omits the blocks of the lookahead |
| `release before commit` | "Lost" from a readout that is down and ever had the replaced trigger | Its present process has taken no fragment with the event's current stamp |

## Failures of unchanged checks

One of ten histories with `--crash` (seed 122, `--duration 5`) failed `reported_counts`. While no manager was active, the status showed 1,139 vetoes
up to 2.53 s. The whole cluster was then killed, and the interrupted run ended at 1.94 s with none. Its events and live time were right. The likely
cause is that dead time now waits in memory until a manager confirms that the run was not paused. The check is unchanged.

One history with frequent pauses (profile `options`, seed 311) failed `real_loss`. The generator lost its disk, and a readout went down before it
returned. The 38 events that it had counted and not yet sent lacked all 16 sources, although the manual says that they stay complete. No source had
taken a fragment for them. [6.4](06-04-empty-trigger-disk.md) sent no substitute while a readout was down, and the
simulator excused that. It is [fixed](new-lost-trigger-while-readout-is-down.md).

## The planted bug `lost_hold`

From commits 4898f2f to 5f32b3b on, `HoldTriggerBetweenResyncsOfBrokenFrontEnd` no longer caught it, presumably because the readout now
reports the mismatch to the new manager too. That test is unchanged. The planted bug runs against a new one, which also restarts the readout.

## Stalls of the host's disk

Beside 11 scripts that wrote heavily, two tests failed although the diagnosis was true. In `test_fault_is_charged_to_its_cause[corrupt_fragments]`,
the test's own probe measured a stall of 1.1 s, and 0.9 s were charged to `storage`, which the list of a disk stall's symptoms lacked.
In `test_blocked_syncs_are_charged_to_storage`, the first `stall` alarm named etcd; that test had no probe, so the stall is an inference.
Both now discount only what the probe measures, and are as strict as before without a stall. The second also blocks the syncs in the middle of a run.
At a load average of 200 to 390 on 32 cores it still fails, with seconds charged to a manager, as it has no probe of the processor.
