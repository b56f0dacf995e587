# A restart takes the last manager, and waits for a retired filter

- **Found by** a tester (model).
- **Showed as** the restart of the active manager while every standby was down; and as a restart that waited for its timeout, because a remaining filter had been retired.
- **Cause.** The step dropped each absent manager or storage node from the nodes that it waits for, even if none was left. The remaining nodes were never compared with the members.
- **Fix.** If all others of the role are absent, the step waits for them. A node that has left the cluster leaves the restart.
- **Tests.** In `PlannedRestart`: `KeepTheLastManagerUntilAStandbyIsReady` and `SkipAFilterThatIsRetiredDuringTheRestart`. Both failed before.
- **Cost.** The last working manager or storage node of several cannot be restarted by command.
