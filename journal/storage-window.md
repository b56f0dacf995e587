# Assigning no more events than the disks can take

## Problem

The transfer's capacity test (three storage nodes of 16 MB, 9 MB/s of kept events) hung in two of six
runs on a loaded machine. In the run that I inspected, 34 events of luminosity block 100 were undecided
after a storage node had been killed, and about 950 later events had filled two of the three disks. The
transfer takes only complete blocks, so it could prune nothing, and the 34 events could not be stored.

Outcomes and releases are per event, so nothing bounded how far later events overtake an undecided one.
One selection that hangs for 5 s reproduces it: `test_leave_disk_space_for_an_event_whose_selection_hangs`
stalled on c78edc1 with all three disks full and event 5 undecided.

## Options

Only the last one was built.

| Option | Judgement |
|---|---|
| Let the oldest events use `storage.reserved_space` | The manager, the filters and storage would each need a second kind of "writable", and the reserve need not hold a block |
| Limit the events in flight by the free space | Later events still stream through that window until the disks are full, and the reported space is 50 ms old |
| Limit the distance from the oldest undecided event, as if every event were kept | Safe, but 10 GB of free space would allow only 0.1 s of 1 MB events at 100 kHz |
| The same, at four times the run's kept fraction | Chosen. At 1% of 1 MB events, 10 GB allow 250,000 events and 1 TB 25 million |

The free space is what the writable nodes can store in two failure domains. The window is at least one
event, so the disks still fill completely, but in the order of the events. Its dead time is charged to the
fullest storage node.

## What is left

The window is an estimate. The disks can still fill behind an undecided event if the kept fraction rises
to more than four times that of the run so far, or if the copies of a lost node take the space. That needs
disks which hold nothing else that can be pruned. More space or another storage node ends the stall.
