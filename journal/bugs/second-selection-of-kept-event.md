# A storage outage rejected events that the selection had accepted

- **Found by** a tester (model), core part: `storage_outage_rejects_events_that_selection_accepted`.
- **Showed as** a path that fires at every tenth call, and kept a hundredth of the events of a storage outage. Nothing reported the loss.
  Slow syncs and filters without a path to storage lost a quarter of the kept events in the same way.
- **Cause.** A rejection commits at once, and a kept event only after storage. If it had to wait, the manager cancelled or hedged its attempt, and the next selection
  drew a new verdict. So a rejection was final and an acceptance was not. The manual asks for no deterministic selection, and says that the first verdict counts.

## Fix

A filter reports the fired paths of a kept event in the same message as the block's rejections, so a failure loses both kinds alike. The manager holds the first such verdict
(`KeptVerdicts`), and sends it with each further assignment. That filter still selects the event, for its products and fills, and then uses the first paths.
A rejection from a hedge that started before the verdict arrived is ignored. Filters repeat these verdicts to a new manager, as they do with rejections.

A verdict lapses if the event gets another menu or mask, or if the generator has given its number to another trigger.

| Option | Verdict |
|---|---|
| Keep the attempt in its filter | The filters' memory then ends an outage's live time after a second or so, and hedges still overturn verdicts |
| Keep the union of both selections' paths | Every other path gets a second draw, so its rate is too high |
| Send the products to the manager too | Up to 4 MiB for an event, through the manager's link |
| Commit the verdict to the ledger before the batch | A second record for each kept event, to survive only the loss of the filter and the manager together |

**Wrong guess.** I first dropped a verdict unless the event's stamp was the same after a restart of the trigger node. A killed node loses its last records, so the test lost 2 events.
Only a *different* stamp shows another trigger.

**What remains.** The products, fills and conditions version are those of the selection whose batch commits. If a selection adds a product only when a random path fires,
such an event lacks it. The verdict is lost if its filter and the manager both fail before the commit.

**Tests.** `KeptVerdictRace` has the outage alone, and with a failover, a trigger restart and a filter restart. `ignore_rejection_of_event_that_another_attempt_has_kept` has the hedge.
The simulator's `wrong verdict` check expected the verdict of the committing filter. It now expects the assigned one where the committed batch's attempt had one, and that some filter had reported it.

**Cost.** A kept event takes 2 bytes more on the manager's link, and 2 for each path. The manager holds about 150 bytes for it until the commit. Rejections cost one more test of a flag.

## A regression

A tester (model) showed that a selection which adds a product only when its random path fires now leaves records without that product, and unflagged: 453 of 702 after one storage outage.
Such an event is [now stored whole and flagged](kept-verdict-lacks-product.md).
