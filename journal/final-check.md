# The final check: old scripts, the upgrade and the package

**Problem.** The tests were changed together with the code, so they can share its mistakes. Testers (models) had written 202 reproduction scripts against
earlier commits, and 35c09291 listed 13 more as open bugs. A model ran them on fb29ad0c, and then upgraded and installed Talvik by the manual.
The host had 32 cores without protection keys, and other work kept its load between 50 and 500.

## The scripts

| Scripts that pass | 3d9bedcf | fb29ad0c |
|---|--:|--:|
| The 202, unchanged | 135 of 199 | **138 of 202** |
| The 202, adapted | 196 of 199 | **200 of 202** |
| The 13 open bugs, adapted | 11 of 13 | **11 of 13** |
| Their controls | | 12 of 13 |

The first column omits three scripts with farms of over 200 processes, and its adapted counts join several partial runs, a few of them on slightly later commits. The second column is one run of each row.
Those three scripts need no adaptation, and count in both rows. Between the two commits, 7 of the 13 open bugs passed unchanged, and 195 of 199 adapted controls passed.
Of the other four controls, two had failed while the host's disk was filling and passed when repeated, one needed an adaptation, and one is `known_108_many_pauses` below.

The adaptation of the 202 adds 61 lines, and changes no verdict or limit. 62 of the 64 unchanged scripts that fail on fb29ad0c pass with it.

| Change in CHANGELOG.md | Adaptation |
|---|---|
| Only `talvik format` creates a disk or a destination for pruning | `format`, `format --destination` or `up --init`. This is nearly all of the 62 |
| `restore-log` needs each storage node and the cluster file | `--give-up`, and a copy of the file |
| Only a command changes the menu | `ctl apply` |
| An outage costs no dead time, and rejections commit without storage | `readout.outage_time = "0s"` where a script needs dead time. One control keeps all events |
| Aggregators are gone, and the manual's pages have moved | A key removed, and a path changed |

`format` is no incompatibility for an existing cluster. These scripts create new clusters and destinations, and the upgrade below needed no `format`.

### The scripts that failed

| Script | Result | Verdict |
|---|---|---|
| `scale/large_backlog_blocks_failover` | On 3d9bedcf, its backlog had not drained after 100 s | **A regression,** [fixed](bugs/new-mprotect-slows-drain.md). It passes on fb29ad0c |
| `frameworks/ledger_size_grows_with_menu` | 5.0 and 5.3 GB in 10 hours on fb29ad0c, and 4.7 and 4.8 GB before, against a limit of 5 | The limit is the manual's figure without path counts, which have had a row of their own since. That row still assumed 100 commits a second, and now has 333 |
| `control/election_timeout_stays_raised` | In 3 of 8 runs its setup failed, because the cluster was not ready and free of alarms within 45 s | **Not explained.** The script does not print the alarm. Two of the failures were simultaneous, which suggests `disk_filling` on the shared disk. The last three runs, on fb29ad0c, passed |
| `lineages/jump_of_one_counter_omits_trigger`, its control, and `lineages/recorded_jump_adds_event` | 5,997 to 5,999 outcomes for 6,000 triggers | They expect the vote that [a rule](raw-tail.md) forbids. The audit warns of a lower bound, no block is good, and `dump --raw` has the further fragments. CI runs `test_mark_count_and_save_further_fragments_after_power_loss` |
| `detector/known_108_many_pauses` | 9.5 to 10.7 s of paused time for pauses of at least 10.4 s. It passed in both runs on fb29ad0c, and failed in most earlier ones | It expects a guess that [a rule](unmeasured-time.md) forbids: the outage's live time is subtracted from its pauses, and is unmeasured. CI runs `KeepEveryPauseOfOutageAcrossManagerRestart`. The manual lacked this case |
| `deploy/reload_refused_by_unlisted_aggregator` | At first, `reload` exited with 1 on the host of a new storage node | The guide formatted the new disk after the reload, which waits for that node. It now formats first |

## The upgrade from 35c09291

The old build ran eight hosts on one machine, with credentials, two aggregators and a compiled selection. It took three runs, with a prescale and a mask.
It transferred two, and pruned and retired one of them. The only step that CHANGELOG.md required was the removal of the aggregators.

On 3d9bedcf and on fb29ad0c, the outcomes, the good blocks and the dump of the old runs were unchanged. The cluster kept its prescale and its old plug-in,
took four more runs, pruned to the old destination, and passed `ctl restart all` and a cold start. Data of the old `run`, `up` and `copy` opened too, and the first two continued.
All 13 audits were clean. The old build then refused the upgraded directories, as the manual says.

## The package

`apt install` replaced the package of 35c09291 with one built shortly after 3d9bedcf, in an overlay of the root file system. Both examples compiled against the installed headers.
The emulator's run agreed with its log, the dijet run with its offline program, and the installed Python package read the events and histograms.
The packaged `cluster.toml` took a run with a clean audit as the user `talvik`, under the unit's command line. The host has no systemd, so the units themselves did not run.

The package lacked CHANGELOG.md, to which the upgrade's first step refers. It has that file now.
