# A congested link of the trigger node was charged to healthy peers

- **Found by** a tester (model). Script: `slow_trigger_link_is_charged_to_healthy_nodes`.
- **Showed as** 60 to 80% of the dead time on one manager, and up to 20% on single readouts.
- **Cause.** The trigger named a silent manager as soon as any one readout had been heard later, and the first silent readout unless most were silent. On a congested link, its connections take turns.
- **Fix.** While most readouts are silent, and until 3 s after more than an eighth of the connected ones were 200 ms late, it names no single peer. The cause is then `unknown` or `readout`.
- **Rejected or left.** The link's utilization is known only for an interface with hardware, and misses a bottleneck in a switch. Without the 3 s, connections in TCP's backoff were still named for 1 to 2 s.
  The two failovers that the tester also saw remain.
- **Test.** `NameNoPeerIfManyConnectionsOfTheTriggerAreLate`.
- **Cost.** If many readouts hang at once, the dead time names none of them. Their alarms do.
