# A failover during the commit of a start cost a second of unmeasured time

- **Found by** a tester (model): `failover_at_start_costs_unmeasured_time`.
- **Showed as** a first block with 1 s of `unmeasured` dead time, although the standbys ran all the time.
- **Cause.** A standby's claim lost to that commit, and the standby then forgot when it had last read the head. So it took the start for an old entry.
- **Fix.** That time outlasts a lost claim and a failed read, since it bounds the age of every later entry in either case.
- **Test.** `LogReplicaTest.date_an_entry_that_has_beaten_the_claim`.
- **Cost.** None.
