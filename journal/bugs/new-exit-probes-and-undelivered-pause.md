# Three finds in commit d751a94

Found by a tester (model), probes part. The first two are [fixed](new-lost-trigger-awaits-down-readout.md), and so is
[the third](new-undelivered-pause-hides-busy-time.md) for a plug-in with `get_paused_time`.

| Script | Showed as | Cause |
|---|---|---|
| `probes/host_name_prevents_exit_probe` | 147 events without their healthy sources, as in 96d4b4e | The only probe is skipped while the name is being resolved |
| `probes/rejected_probe_discards_held_fragments` | About 100 events without two fragments that readouts held. A regression | An ICMP rejection counts as the readout's exit |
| `probes/undelivered_pause_hides_busy_time` | 0.01 s of dead time instead of 2 s. A regression | The counters do not say when the hardware was busy |

The commit was kept until then. Its loss needed three faults, and the one that it fixed needed two and cost every source.

The same tester found the simulator's `lost stamp` looser than its reason: routine probes also set `silent_sources`, and `restarted_sources`
counts restarts long before the event. The simulated probe is ideal, so it shows neither of the first two bugs.
