# Five etcd members confirmed a write on two disks

- **Found by** a tester (model).
- **Showed as** a confirmed mask that was gone after two of five disks were lost. A learner had hung, and two other members had restarted behind it.
- **Cause.** A member removed its old voter before it asked to join, and etcd allows one learner. So each waiting member lowered the number of voters, and with it the quorum.
- **Fix.** With more than three members, the old voter stays until its successor is promoted. The voters are then never fewer than the members, whatever the order or delay of the requests.
  Meanwhile the old voter gets an address on which nothing listens, so that the new etcd receives no message that is meant for it.
- **Rejected.** Removing the voter only if the list has enough of them: etcd has no conditional removal, so two members can both see five. Using the single learner as a lock around that check: a member can lose it while it is paused,
  and a member that never returns would block every later rejoin.
- **Why three members keep the old order.** Their quorum can remove only one voter, and then needs both others. With the new order, a crash between the promotion and the removal would leave two of four voters, so one fault would cost the quorum.
- **Test.** `regressions/etcd/test_voter_count.py`.
- **Cost.** Two more requests in a rejoin. A member that crashes just after its promotion leaves six voters until it returns.
