# The vetoes of a slightly late pause counted as offered

- **Found by** a tester (model): `vetoes_in_late_pause_count_as_offered`.
- **Showed as** 10% more vetoes than the dead time explains, without an uncertainty.
- **Cause.** Dead time after a pause's commit always became paused time, but its vetoes moved only if the pause was over 250 ms late.
- **Fix.** They always move with their time. The second rule and its state are deleted.
- **Test.** `BlockWitnessRace.CountNoVetoOfPausedTimeAsOfferedAfterShortDelayOfPause`.
- **Cost.** A timely pause of a busy trigger now has a few `paused_vetoed`.
