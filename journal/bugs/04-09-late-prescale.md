# 4.9 A prescale change can commit after its block began

**What this entry leaves open is fixed since: see [prescale-boundary.md](../prescale-boundary.md).**

**Fixed, also if the trigger node fails. Open if the manager fails in the same stall.**

- **Found in** the project's own records (bug 118), and shown by a tester (model), history part, with the checker's profile `known_118`.
- **Shows as** a printed block that began while the log stalled. The verdicts follow the ledger, because no outcome of that block can
  commit before the change, and the block began after the manager had received the command.
- **Cause.** The record names its block before it is written, a write can take any time, and the hardware begins blocks by its own clock.

No margin ends that, so I compared three designs:

| Design | Remainder |
|---|---|
| Commit the change without a block, and name the block in a second entry | A stall of the second write still prints a block that has begun. I had favoured this one, but it only moves the bug |
| Hold the trigger at the boundary | Dead time for every change, and the hardware's block still begins |
| **After a late commit, move the change to a later block** | A new manager cannot tell whether the commit was late |

**Fix.** `PrescaleDeadline` reads the run clock after the commit. If the block begins within 20 ms or has begun, the next entry is a
PrescaleDelay, and the command gets no answer yet. No outcome is committed in between. From the second delay on, the margin is twice the
last write's time, so a log that is always slow ends the sequence too.

If the trigger node is silent or restarts, the manager extrapolates the blocks from its last usable status. That is safe, because a change
that has no answer yet may always move. Hardware that ends a block earlier than its previous length predicts can still make the change late.

**Remains.** A new manager keeps the block. Take two executions in which the last entry names the block B and the manager then dies:

1. The entry committed before B began, and the client has printed B.
2. It committed after B began, and the client has no answer.

etcd records no commit time, so the successor reads the same log in both. In the first it must keep B, or the printed block is wrong and events
get another prescale than the operator was told. In the second, keeping B costs only that B began between the command and its answer.

| Option | Why it is worse |
|---|---|
| Confirm the change in a second entry, and move an unconfirmed one | The argument applies to the last entry before the answer. A stall of that one alone, without any failure, would print a block that has begun |
| Move the change when the client repeats its request | A repetition does not show that the first answer was lost, and must get the same answer. Outcomes would have to wait for a client that may never return |
| Tell another node before the answer, and let the successor ask it | It narrows the window, but the manager can die after that message too. Outcomes would wait for that node after each failover. Not built |

**Tests.** `test_commit_prescale_before_its_block_although_the_log_stalls`, and in `MenuRace`,
`MoveLateChangeAndRefuseVerdictsAssignedWithIt` and `MoveLateChangeAlthoughTriggerNodeHasFailed`.
`RefuseVerdictsAssignedBeforeLateChange` needs a change that stays late under the same manager, so the trigger's last status overstates the block length.
`test_move_late_prescale_although_its_manager_is_replaced` is expected to fail.

**Cost.** A record type, and one entry without outcomes for each late write.
