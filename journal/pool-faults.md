# Faults within a slot pool

## The problem

The goal: at 0.9 of the surviving slots, a dispatcher, builder or rack that dies, hangs or is half cut off costs no dead time, and new events are timely within 0.5 s.
`tests/simulation/farm/test_pool_faults.py` tries nine faults on five parts of a pool, in a farm of four pools of 20 filters. The first version of the pools missed the goal in 11 of the 45 cases.
None had dead time. The times are those of the triggers of late events, with the fault at 2.0 s.

| Fault | Late until | Longest latency | Cause |
|---|--:|--:|---|
| A rack hangs | 2.8 s | 1,285 ms | The manager found its filters one by one, each with new blocks and hedges |
| The first half of a pool hangs | 2.6 s | 644 ms | Each next dispatcher cost 180 ms |
| A builder is cut off from its pool | 2.2 s | 2,033 ms | It selected a whole pool's events in its own eight slots |

## What changed

All 45 cases now meet the goal. The first four changes were measured only together: late events ended at 2.1 s, and none took over 449 ms.

| Change | Why this one |
|---|---|
| When a filter is silent, the manager marks the idle members of its pool silent too, and probes them | A healthy member is back after one round trip. A separate state "unconfirmed" would have kept their slots counted for that time, at the price of one more state |
| A peer is probed after 60 ms, and is *late* after 90 ms: it gets no events and is not the dispatcher. Its events are recalled after 180 ms, as before | Avoiding a peer is cheap to undo, and repeating its events is not |
| The first late peer causes a probe of all others | One timeout then finds any number of failed peers |
| A builder that loses slots returns its waiting events to the manager, if they exceed its remaining slots | The manager never hedges an event that waits in a live filter |
| A hedge goes to another pool, if one has credit | A rack that is cut off from the readouts has only free slots, so it attracted its own hedges |
| A builder that is cut off from a readout makes the idle members of its pool prove that they reach it | Once builders took turns, a rack without readouts had 1,395 late events until 3.7 s. Hedges to other pools left 400 until 3.8 s, and this test 18 until 2.1 s |
| A filter whose slots are all stalled returns its spare events, offers no slots and reports the stall | A spare event waited for `selection.timeout` |
| After three refusals, an event runs in its builder | Each refusal pauses a lender for 90 ms, so one event that no lender can take paused the whole pool |
| The diagnosis counts votes among the builders | A majority of all filters could never be blocked on a node, or short of memory, when most only lend |

## Tests that the pools broke

Nine directed tests failed, and none for a defect of the pools. Four assumed that a certain filter gets a block. The others depended on their five timings: any change of a message draws all later delays anew.

- The seed corpus of the fuzzer `node` changed too, and a mutation then hung a readout: it moved its raw tail event by event across a gap of any size. It now skips gaps.
- `ReuseNoNumberThatOnlyFiltersKnowAfterPowerLoss` passed only if the filter reconnected to a readout before the restarted trigger fired. Otherwise the run starts again with the same numbers, although the manager has the filter's `HeldBlock`.
  The test was narrowed at first, which was wrong. The defect is [fixed](raw-tail.md#events-that-only-a-filter-knows).
