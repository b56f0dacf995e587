# Attack on "read only a trigger file with the committed checksum"

A tester (model) that wrote none of [trigger-checksums](../trigger-checksums.md) read its change, and ran the real programs and
11,500 simulator seeds.

## Found and fixed

Each test failed before its fix, except that of the event route, which was written after it.

| Class | What happened | Fix | Test |
|---|---|---|---|
| W | A returned disk gave the first times of triggers that the generator had committed, never sent, and then stamped anew. That held for the open block too, until the next commit | The claim revokes the checksums; see below | `IgnoreReplacedStampsIn{Closed,Open}BlockOfReturnedDisk` |
| L | Damage of the last committed chunk cost the times of the whole open block. With 600 bytes cut off, 2,496 times were lost, and now 84 | `record_id` names the writer. What the holder of the reservation wrote is of the ledger's history | `keep_the_chunks_before_a_damaged_last_committed_one` |
| L | In a run that was open at the upgrade, a crash between the claim and the first chunk cost the open block's times: the lineage lacked the new holder | The recovery gives the first chunk of the accepted file a `record_id` | `continue_a_released_record_after_a_process_that_wrote_no_chunk` |
| W | Without `checksum`, the trigger's event route answered from any file | `block` and `checksum` are required | `answer_for_events_in_any_ledger_file` |
| Test | The planted bug `ignored_checksum` survived its race | It uses the open block's new race, which finds it in 3 of 5 timings | |

### Revoking a checksum

A generator's claim with a missing record repeats the last TriggerProgress of each block that ends after the last decided event, with the
new incarnation as its checksum. Hardware keeps its stamps, so its claim revokes nothing.

| Option | Why not |
|---|---|
| Derive it from TriggerRestart | The state, the index, the scan of the last run and both Python checkers would each need the decided events, and a rule for repeated losses |
| A new record | Every reader would have to learn it. They all take a block's last TriggerProgress already |
| The checksum 0 | That means a file of an earlier release |
| One constant | A chunk that continues from it would match after a second loss |

## Open

- **A substitute below a decided event** (seed 703336, `wrong time`, also before these fixes). The only readout got a trigger and restarted, a
  later event was decided, and the trigger's disk was lost and returned. The next process made up a stamp, and the file has the first one.
  In that seed the file is right, and the event has no fragment. By reading, a second readout that never got the trigger could make a
  fragment with the substitute. Revoking such blocks would discard the valid copies behind one hanging event. I tried to substitute no stamp
  below the last decided event: 76 of 2,500 seeds then failed with `lost stamp`, because an event is assigned without one.
  Seeds 800871, 801021 and 801856 look alike. No trace shows a substitute that reaches a readout, so the checker may be too strict: it expects
  the stamp of the filter's assignment. I left the checker unchanged. It was right: see [the fix](../generator-restarts.md).
- Seed 703883 (`unbalanced`) also failed before these fixes: the trigger's disk is replaced twice, and the hardware loses power. The
  ledger marks the count as a lower bound, but the checker does not allow the omitted event. I did not find out which is wrong.

## What held

- Two disks swapped 8 times at 2 kHz with a lookahead of 1 s, three times: no incomplete event, and no time that differs from a fragment's.
  The audit fails for a block whose only file is on the absent disk and whose loss no restart has declared.
- A cluster of 35c09291 killed in a run, then three kills of the new trigger: no time lost, and a clean audit.
- Retiring a paused storage node with the only copy of one file, while another file is lost everywhere: the copy reached both other nodes.
- `talvik event` around three restarts of the only node with the copy: 108 exact answers, 149 without a time, and none with a false
  `trigger_record_lost`.

The rename in `ledger_binding` stays. A foreign disk from before the lineage has files that nothing but this rename tells from those of a
run whose first process crashed before its first chunk.

## Changed tests

| Change | Verdict |
|---|---|
| The lineage tests of `recorder_test` | As strict. None damaged the last committed chunk; one does now |
| `audit_test`: other totals without a checksum are "damaged" | As strict: the audit still fails, and the recount has its own case |
| `trigger_files_test`, `data_server_test`, `evidence_race_test`, `test_released_data.py` | Adapted to the interface, and as strict |
| The simulator, `tests/history` and `tests/promises` check only files with a committed checksum | Right, since readers use no other. The simulator requires a checksum in each progress |
| The simulator counts a lost empty run directory as a record loss | It stands for the lost lineage file |
| The planted bug | Was weaker; see above |
