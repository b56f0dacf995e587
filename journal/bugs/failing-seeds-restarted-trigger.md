# Three failing seeds with a restarted trigger

All three fail at commit 7d52f59b. One is a bug of the product, and two are errors of checks.

## Seed 13009306, `unbalanced`: late fragments hid a held one

The hardware's last records were lost, and so was the fragment of its last event. A readout supported the counter with the fragment of the last event and with its
last four arrivals, and those were late fragments of older events. So the trigger did not learn of the highest held fragment, and counted fragments only up to the next gap.
The run was marked as a lower bound and the fragment was saved raw, but two events that one fragment confirms got no outcome.

The readout now also reports the last held fragment before the requested events, if its stamp is later than those of the last arrivals. Without that condition, a
fragment with a wild number would support a counter that has jumped for as long as it is held.
`CountEventsUpToHeldFragmentThatLateOnesFollow` failed in all 5 timings before the fix.

With the fix, the seed counts those events, but exceeds the simulator's limit for a stop: it takes 9.8 s, as it nearly did before. The trigger passes on no event of a reading while it
waits `manager.source_timeout` for the last one, and only then does the readout's timeout for the dropped fragments start. That costs time and no event, and is not fixed.

## Seed 12000104, `mixed fragments`: an error of the check

A manager assigned an event without a stamp under the reservation of a trigger process that had just been replaced. The only front end lagged, so the selection got a
fragment of another trigger, which nothing can detect without a stamp. The check accepts that, but counted only the assignments whose result can commit.
It now accepts such a selection too. A stored event is checked as before, and `wrong type` refuses an outcome that rests on such a selection alone.

## Seed 13002480, `wrong type`: an error of the check

The generator lost its disk, and replaced a trigger that had reached a filter but no readout. The substitute had the same stamp, 1 ns before the end of its block, so the old
assignment accepted the fragment and selected it with the original type. The check accepts the original type, but learned it only from the readouts, and so assumed 0.
It now learns the type from the assignments too.
