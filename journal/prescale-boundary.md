# A prescale's block begins after its commit

**Problem.** A PrescaleChange named its block before it was written, from a prediction of the next boundary. After a slow write the
manager moved it. A successor could not know that the write had been slow, and hardware could end a block before the prediction. Both gave a change
from a block that had begun before the commit ([4.9](bugs/04-09-late-prescale.md)).

| Option | Result |
|---|---|
| The entry that opens a block fixes its prescales | Hardware opens blocks during a stall of the log. The first entry after it would give the change a block that began before the command. The answer would also wait for the boundary, up to a minute |
| The trigger stamps each block with the last change that it has seen | Correct, but the same wait, a new field in the trigger record, and no answer for blocks that open while its node is down |
| **Commit the request. Wait until the trigger's totals cover that time. Commit the block after theirs** | Chosen |

The third needs no margin and no block length. Any manager can finish it, since a later observation only gives a later block.

I had rejected it before, because a stall of the second write prints a block that has begun by then. That confused two times. No design can promise
that the *answer* arrives before the block, because the answer itself can be delayed. What can hold under every fault is that the change was
durable before its block began, and that every event of the block has it. Events that were assigned during such a stall are selected again.

**Cost.** One more entry, and the wait for one status of the trigger.

**Tests.** `MenuRace` compares the block with the true time of the commit, with a failure of the manager or the trigger node in the stall. The cluster test took
"no answer yet" for "not committed"; it now reads the ledger's archive during the stall.
