# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its day, and
a later one may replace it. The [manual](../docs/) describes today's product.

- [bugs/](bugs/) has one entry for each bug that was fixed: its cause, the fix and its test.
- [leads.md](leads.md) lists suspected bugs that nobody has confirmed.

## Ledger and etcd

- [ledger-and-leadership](ledger-and-leadership.md): The ledger, and who writes it
- [event-outcomes](event-outcomes.md): Outcomes of single events
- [commit-interval](commit-interval.md): How often to commit
- [etcd-recovery](etcd-recovery.md): Recovering etcd from old, empty and lost disks
- [etcd-client-failover](etcd-client-failover.md): Getting a commit through an etcd failover
- [needless-failovers](needless-failovers.md): Needless failovers in a large farm
- [long-history](long-history.md): A long history: checkpoints, summaries and retirement

## Trigger, time and luminosity

- [trigger-and-credits](trigger-and-credits.md): The trigger record, credits and stamps
- [trigger-hardware](trigger-hardware.md): Taking triggers from hardware
- [hardware-input](hardware-input.md): Treating hardware and plug-ins as input
- [trigger-lookahead](trigger-lookahead.md): Scheduling the generator ahead of time
- [trigger-path](trigger-path.md): From the trigger hardware to the filters, sooner and at several MHz
- [trigger-types](trigger-types.md): Trigger types, partial sources and large events
- [trigger-reservation](trigger-reservation.md): Counting triggers when the trigger loses its disk
- [recorded-limits](recorded-limits.md): Attempts on six limits that lose data or hang
- [generator-restarts](generator-restarts.md): The run clock and the stamps of a restarted generator
- [block-witnesses](block-witnesses.md): Checking a block against every witness, and keeping its times
- [trigger-lineage](trigger-lineage.md): A replaced trigger disk that returns
- [trigger-checksums](trigger-checksums.md): The ledger commits a checksum of each trigger file
- [raw-tail](raw-tail.md): Triggers without a record: agreement, a lower bound, and raw fragments
- [raw-credit](raw-credit.md): A fragment is freed only if an event or a raw batch has it
- [durable-luminosity](durable-luminosity.md): Luminosity that survives the trigger's disk
- [run-time-accounting](run-time-accounting.md): Live, dead and paused time
- [unmeasured-time](unmeasured-time.md): Unmeasured time, and blame on direct evidence

## Sources and readouts

- [synthetic-source](synthetic-source.md): Generating and checksumming fragments cheaply
- [readout-buffer](readout-buffer.md): The readout buffer: release by event, and fragments without triggers
- [sources-per-process](sources-per-process.md): Several sources in one readout process
- [readout-restarts](readout-restarts.md): A readout's buffer outlives its process
- [readout-reports](readout-reports.md): What 400 readouts cost the trigger and the manager
- [failed-sources](failed-sources.md): Stopping the trigger for a failed source
- [automatic-resync](automatic-resync.md): Resynchronizing without an operator, and the recorded fraction
- [stragglers](stragglers.md): Stragglers: wait in the readouts, without a credit
- [mask-start](mask-start.md): Where a mask begins
- [mask-rule](mask-rule.md): Triggers that fire for a source that cannot take them

## Event building and the network

- [builder-stage](builder-stage.md): Direct pull or a stage of builders
- [transport-variants](transport-variants.md): TCP, UDP and io_uring variants of the pull
- [memory](memory.md): Buffers and copies
- [io-threads](io-threads.md): Threads that receive, verify and send payloads, and three faults of the data path
- [data-path-cost](data-path-cost.md): The cost of a response on one host, incast at MTU 1,500, and the puller's constants
- [incast](incast.md): Incast: a window that only real losses shrink
- [build-window](build-window.md): How many builds the farm runs at once
- [random-loss](random-loss.md): Random loss, long paths and the cause of a late build
- [connecting](connecting.md): Connecting 600,000 pairs
- [slot-pools](slot-pools.md): Who builds, who selects, and who reports
- [pool-faults](pool-faults.md): Faults within a slot pool
- [whole-farm-on-machines](whole-farm-on-machines.md): Slot pools on separate machines
- [request-rate-limit](request-rate-limit.md): Keeping 100 kHz with 400 readouts: block size, builders and hand-overs
- [whole-topology-table](whole-topology-table.md): Where the time goes with 400 readouts and 1,500 filters
- [aggregators](aggregators.md): Relays that took the filters' connections off the manager, and their removal

## Scheduling

- [blocks](blocks.md): Block size and hedging in the first scheduler, which slot-scheduler replaced
- [slot-scheduler](slot-scheduler.md): Scheduling by slots
- [pool-scheduler](pool-scheduler.md): The scheduler after slot pools: what went, and what had to stay
- [overhead](overhead.md): Measuring the overhead, and the stages of late events
- [verdict-cost](verdict-cost.md): The manager's time for each verdict at 1 MHz
- [scheduler-review](scheduler-review.md): Which losses against 35c09291 are noise, and sixteen mechanisms switched off
- [outages](outages.md): Taking data through an outage of the farm, of storage or of control
- [backlog-drain](backlog-drain.md): Draining a backlog behind fresh events
- [wake-ups](wake-ups.md): Wake-ups and scheduling
- [filter-wake-ups](filter-wake-ups.md): Wake-ups of a filter farm
- [control-headroom](control-headroom.md): One manager core for 400 readouts and 1,500 filters

## Selection and menus

- [builtin-selection](builtin-selection.md): The cost and the statistics of the built-in selection
- [selection-pool](selection-pool.md): The selection pool
- [selection-runtime](selection-runtime.md): A selection that runs as a program must also run in a worker
- [python-selections](python-selections.md): A script as the menu's library
- [worker-hand-over](worker-hand-over.md): The cost of handing an event to a worker
- [shared-mappings](shared-mappings.md): Writes to a selection's files through a shared mapping
- [menus](menus.md): Paths, prescales and libraries in the ledger; see also menu-by-command
- [menu-by-command](menu-by-command.md): Only a command changes the menu
- [prescale-boundary](prescale-boundary.md): A prescale's block begins after its commit
- [large-menus](large-menus.md): The cost of a large menu in the ledger
- [conditions](conditions.md): Conditions for each luminosity block
- [playback](playback.md): Playing a recorded run back
- [histograms](histograms.md): Histograms and path costs, merged outside the ledger
- [asynchronous-selection](asynchronous-selection.md): One instance for many events, and finding the guilty one

## Storage

- [storage-write-path](storage-write-path.md): Storage write path: direct I/O, preallocation and write size
- [storage-credits](storage-credits.md): Storage for single events: credits, small writes and failure domains
- [sparse-batches](sparse-batches.md): Batches of kept events that are not consecutive
- [reduced-streams](reduced-streams.md): Reducing scouting and calibration streams in the filter
- [storage-write-queues](storage-write-queues.md): Several writes of a storage node in flight
- [storage-window](storage-window.md): Assigning no more events than the disks can take
- [storage-budget](storage-budget.md): Busy before the disks are full
- [storage-recovery](storage-recovery.md): Storage recovery without a table of batches
- [formatted-disks](formatted-disks.md): A directory is a disk only if a command says so
- [surplus-probes](surplus-probes.md): Probes of surplus copies share disk jobs

## Transfer and audit

- [transfer](transfer.md): Transfer: files per stream and luminosity block
- [offline-speed](offline-speed.md): The speed of transfer, export and replay
- [deletion-receipts](deletion-receipts.md): Deletion needs a receipt
- [irreversible-steps](irreversible-steps.md): Irreversible steps on partial evidence
- [late-prune](late-prune.md): Why no design ends the late prune, and what the ledger records of it
- [tier-0](tier-0.md): Compressed stream files, and XRootD servers as destinations
- [audit](audit.md): The audit: a scan on each node, and a merge in windows

## Operation

- [upgrades](upgrades.md): Upgrades during a run
- [cluster-version-7](cluster-version-7.md): The base after b35095bc, and the versions of its formats
- [tokens](tokens.md): Tokens by role, and credentials by host
- [launcher](launcher.md): Starting, supervising and stopping the nodes of a host
- [membership](membership.md): Adding and retiring nodes
- [node-agreement](node-agreement.md): Nodes that disagree
- [node-logs](node-logs.md): Logs that never block a node
- [control-api](control-api.md): The control API and the console
- [api-security](api-security.md): Tokens, HTTPS, and a server that keeps answering
- [diagnosis](diagnosis.md): Naming the true cause, and noticing bad data
- [shift-history](shift-history.md): The shift's history, and live samples

## Measurements

- [baseline](baseline.md): The first commit with all four roles, and its figures
- [rated-rate](rated-rate.md): What limits the rated rate
- [one-host-figures](one-host-figures.md): Earlier figures on one host
- [quiet-host-figures](quiet-host-figures.md): Slot pools and payload threads against 35c09291: three regressions, and the sets behind the final figures
- [saturated-reference](saturated-reference.md): A false outage slowed the overloaded reference; all runs against b35095bc on one host
- [full-cores](full-cores.md): The whole farm on a host that it nearly fills
- [large-events](large-events.md): Farms with events of 1 MB: wake-ups, and when to pool
- [one-host-regressions](one-host-regressions.md): Two regressions on one host
- [scale-out](scale-out.md): Runs on separate machines
- [whole-farm](whole-farm.md): Holding 100 kHz on 1,500 filters
- [farm-simulator](farm-simulator.md): The farm simulator and generated farms
- [worst-farms](worst-farms.md): The worst generated farms
- [overload-tests](overload-tests.md): Twice the load of each resource
- [readout-overload](readout-overload.md): A readout's link or processor at a half and at a tenth of its load
- [overload-of-manager](overload-of-manager.md): The manager admits what its link and processor deliver
- [failure-costs](failure-costs.md): What each failure costs
- [soak](soak.md): Do memory and disk use stay level?
- [flesnet-comparison](flesnet-comparison.md): A comparison with flesnet

## Tests and code

- [simulator](simulator.md): The deterministic simulator
- [intermittent-tests](intermittent-tests.md): Tests on real processes that failed now and then
- [history-check](history-check.md): The independent history check
- [open-bug-tests](open-bug-tests.md): Keeping a test for each open bug without risking CI
- [new-promises](new-promises.md): The promises that were added after b35095bc
- [final-promise-check](final-promise-check.md): The promises, and the last check of them under faults
- [checking-recovery](checking-recovery.md): Checking unattended recovery
- [assumptions](assumptions.md): Assumptions about Linux and etcd
- [testbed](testbed.md): Testbed: real drops without slowing the rest
- [reproduction-scripts](reproduction-scripts.md): The reproduction scripts, and the tests that replaced them
- [final-check](final-check.md): The final check: old scripts, the upgrade and the package
- [code-structure](code-structure.md): Keeping the layers apart
- [rules-instead-of-guesses](rules-instead-of-guesses.md): What the six rules that replaced guesses cost
