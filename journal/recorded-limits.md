# Six recorded limits

A review had listed six limits that lose data or hang, and asked for an attempt or a proof for each. The experiments ran in the simulator, on a copy of babd64e6.

| Limit | Result |
|---|---|
| The upgrade adopts an old etcd directory in a mount point | [Fixed earlier](formatted-disks.md#an-old-etcd-directory-of-the-current-generation) |
| A block-level image keeps its disk's id | [Fixed](bugs/earlier-images-of-etcd-disks.md) wherever a present disk has seen the move. Otherwise no design can know |
| A prune commits late | [No fix exists](late-prune.md), and the delay loses nothing |
| All etcd disks are lost | The attempt below failed |
| A run cannot stop while the hardware is silent | The attempt below failed |
| A large step of the hardware's clock | It loses no event. [Four options](unmeasured-time.md#not-fixed-a-large-step-of-the-hardwares-clock) were considered, and none was built |

## The commits that no storage node has archived

A query already waits until its outcome is on a storage disk. The loss is that readouts free fragments at the commit, so `restore-log` finds events with neither an outcome nor fragments.

I let the manager release only what some storage node had archived. 300 seeds passed, with 8% fewer events in 2% less time, because their buffers are tiny.
But an outage of storage then releases nothing: `RejectionsAreReleasedWithoutStorage` had 9.6 to 9.8 s of dead time in 20 s, against a limit of 0.05 s.

So one must choose between that promise, for an ordinary fault, and the last commits after the loss of three disks. Releasing at once only during an outage of storage keeps the promise,
but leaves that outage's commits, the most numerous ones, unprotected. It would also gain nothing yet, because the restoration closes the run and discards the readouts' buffers. The limit stays.

## A stop while the hardware does not answer

I let the driver treat a silence of `manager.source_timeout` in a draining run like a power loss, which ends the run with the triggers on which all sources agree.

The test was a cut link to working hardware, with a stop. Today all 2,080 events get their records and an exact count when the link returns. With the change,
the 2,040 events of the outage went to the filters without their times and types, although the hardware held them. `InventNoEventForJumpOfBusyHardware` also lost 465 vetoes.

A dead device and a cut link give the trigger node the same input for any length of time. So every timeout turns some outage that loses nothing into one that loses records.
Only the operator can know that the device is gone. A `stop --force` that reaches the trigger node would be safe, but is a new command, and was not built. A power cycle has the same effect.
