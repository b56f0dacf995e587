# One slow readout machine took a third of the triggers

- **Found by** a developer (model), on 188 machines.
- **Showed as** 35% of dead time at 100 kHz with 400 readouts, charged to `readout_cpu`, while the slots were half idle.
- **Cause.** Blocks stayed at about 60 events, so each readout got more requests than the slowest machine could carry. The times that sized the blocks omitted the wait for a slow readout.
- **Fix, attempts and cost.** [A limit on the request rate](../request-rate-limit.md). After a lasting queue, blocks stay larger for up to about 25 s, which lengthens the wait for a slot.
- **Test.** `test_whole_farm_keeps_its_rate_if_a_readout_machine_has_costly_packets`. Without the fix, that farm decides 66 kHz.
