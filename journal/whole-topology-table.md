# Where the time goes in the whole topology

## Questions that need separate machines

One host cannot serve 400 readouts to 1,500 filters at 100 kHz: that is 400,000 requests a second even with blocks of 100 events.
Release b35095bc decided 69% of the triggers there, with a median of 1,576 ms, and slot pools had never run in that shape.

1. Do slot pools keep 100 kHz with 400 readouts, and how far is their median from a bare pull on the same machines?
2. Which stage has the rest, and which machines are last?
3. Does the farm keep the capacity of one readout machine whose link is capped, or whose processor is starved?

The cluster has the 188 machines of the earlier measurement, because fewer readout machines would saturate their tunnels.
