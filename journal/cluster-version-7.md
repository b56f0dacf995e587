# The base after b35095bc, and cluster version 7

## The problem

CI refused the work after b35095bc three times, for tests that failed now and then, so b35095bc became the release. That work has
the slot pools, the outage memory and the planned restarts, and it changes 1,139 files. Testers (models) had meanwhile found 119 bugs in b35095bc.

| Option | Why not, or why |
|---|---|
| Fix the bugs in b35095bc, and merge later | The slot pools replace the scheduler and the aggregators, in which several of the bugs lie. Those fixes would be written twice |
| Take the work over in parts | Its parts share the wire messages and the simulator's seeds, so each part needs its own rounds of CI |
| **Keep it as the base, in one commit** | It was refused for its tests, and not for its results. The price: those tests must become reliable, and the reproductions had to be run again |

## Its formats had the release's version

The work was written as if 35c09291 were the last release, so it had changed layouts under version numbers that b35095bc has written.

| Change without a new version | Effect on data or nodes of b35095bc |
|---|---|
| `LedgerState` gained `restart` | No checkpoint decoded, so the audit of every run failed |
| Four ledger records, and new flags in two others | b35095bc would have started on a newer directory, and taken those entries for damage |
| `EventTimings::kFirstLedgerVersion` was 6 | A query for a late event of an old run searched the rest of that run |
| The run summary gained the counts of reduced events | None, but version 4 had two layouts |
| The `Hello` and the etcd supervisors' status changed | Nodes of the two builds would have refused each other without naming the version |

The three tests of `test_released_data.py` that repeat b35095bc's answers fail without the new version.

| Option | Why not, or why |
|---|---|
| Accept a checkpoint of version 6 with or without the field | One number would name two layouts, and b35095bc would still not refuse the new data |
| Support versions 6 and 7, and write 6 until `finalize` | b35095bc has no conversion of messages, and has aggregators, so its nodes cannot join in any case. Every new record would need a guard |
| **Version 7 as the oldest and the newest** | One full stop, as for each earlier release. b35095bc refuses the directories by their `identity` |

New fields of this release are `Since<7, T>`, so entries, checkpoints and summaries of earlier versions decode with the defaults. A summary keeps an
earlier version unless it needs version 5, so a storage node rewrites no summary at the upgrade.

## Checks

A build of b35095bc recorded three archives, with relocations, masks, prescales, raw fragments, an aggregator, transfers, prunes and open runs. An unpacked archive
counts as a moved disk, so an upgrade in place was also tried by hand: with a library from the cluster file, behind a symbolic link, and from `ctl configure`.
Each kept its disk ids, masks and prescales, and b35095bc then refused to start. `talvik check` accepts each of its scenario files that names no aggregator.

`talvik runs` of b35095bc exits with 0 on an upgraded directory, although it cannot read the new runs. So the upgrade guide asks for the new package wherever data is read.
