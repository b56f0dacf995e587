# A delay on the trigger's link is charged to the healthy manager

- **Found by** a tester (model), at 100 Hz with a delay of 300 ms each way on the trigger node's link. Of 1.5 s of dead time, 0.1 to 0.2 s named `manager_link`, and the manager limited its assignments.
- **Cause.** A regression of 15a9ad79. [Admission control](../overload-of-manager.md) takes the latest echo of all peers for the delay that they share. The trigger's delay also leaves the filters without events,
  so they sent no echo, and the trigger's echoes alone began an overload.

**Fix.** Outside an overload, an echo of the trigger can lower the queue delay but not raise it. In an overload it counts as before, because the filters then report rarely.

**Test.** `ignore_a_delay_of_the_trigger_while_no_filter_reports` fails without the fix. `begin_an_overload_if_the_filters_share_the_delay_of_the_trigger` guards the true case.

**Cost.** A manager notices a queue on its own link, and defers a takeover for it, only with a filter's report. In a small idle farm that can take a second.
A delay that begins on the trigger's link during a true overload can still prolong that overload while no filter reports.
