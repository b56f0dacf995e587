# A stale standby replaces the menu after a partial deployment (open)

Found by a tester (model), automasks part: `stale_standby_drops_prescale`, which is its test and is expected to fail.

- **Showed as** a run that accepted events of a disabled path. A standby had missed one edit of the plug-in's directory, and only the filters had a second one.
- **Cause,** by the tester's reading. `EditDetector::is_edited` takes any change of most filters and any change of the manager for one edit.
- **Not tried.** Keep the hashes that an edit has replaced, and count a manager with one of them as changed only if a filter has it too.
