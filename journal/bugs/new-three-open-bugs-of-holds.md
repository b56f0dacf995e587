# Three open bugs of holds and automatic masks

Found by a tester (model), holds part. Each script is an expected failure, and its `.md` has the figures. No fix was tried yet.

| Script | Showed as | Cause | At 96d4b4e |
|---|---|---|---|
| `mask_covers_backlog_of_disconnected_readout` | 1,247 events were rejected without fragments that an optional readout held | Without a connection, the manager cannot learn what the readout holds, and begins the mask after the decided events | Shows |
| `busy_level_blamed_for_partitioned_readout` | 11.8 s of dead time were charged to `hardware` | The credit ends with the mask, and a busy level stops the hardware before it, with credit left | Passes |
| `stall_blames_held_source_for_storage` | `stall` advised a mask while storage was unreachable | `explain_slow_storage` blames any unmasked source that is down | Shows |
