# A replaced manager made a restarted trigger rewrite an intact block

- **Found by** a tester (model): `replaced_manager_makes_trigger_rewrite_intact_block`.
- **Showed as** a block without times and a failed audit, although only the previous block's file was damaged.
- **Cause.** The recovery repaired every file from the status's open block on, before its claim had shown that the status was current. The repair of a gap across a block's
  start changes the first chunk of the next file, and so its committed checksum.
- **Fix.** Before the claim commits, the recovery changes no intact chunk. It keeps the repaired files in memory, reports no progress from them, and writes them after the commit.
  The file of a run that was open at the upgrade from 35c09291 is still tagged at once, because the claim invalidates its lineage.
- **Test.** `RecorderTest.repair_no_closed_block_for_the_status_of_an_outdated_manager`.
- **Cost.** A restart with a damaged file takes up to one status interval longer.
