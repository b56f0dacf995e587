# Lost commands to the hardware hid a limited type's dead time

- **Found by** a tester (model): `one_way_link_outage_hides_type_dead_time`.
- **Showed as** 2.5 s without type 4 that counted as its live time, in good blocks.
- **Cause.** The trigger node takes a type's credit as in force while readings follow it. The example's plug-in went on giving readings while its commands were lost.
- **Fix.** That plug-in withholds its counters after 100 commands without an acknowledgement, and the manual requires this of a plug-in with `set_type_credit`. Only the plug-in sees acknowledgements.
  A reading that spans over 250 ms is judged by the grant of 250 ms before its start.
- **Wrong guess.** I expected the plug-in's change to suffice. But the grants of its first 100 ms counted as in force, and two credits that never arrived hid the whole outage.
- **Not built.** The trigger node could repeat RESUME to get an acknowledgement, which would cover a plug-in that ignores the rule. A pending transition makes the mode unknown, and so changes what dead time is charged to.
- **Test.** `UdpTrigger.GiveNoCountersWhileCommandsAreLost` and `TypeCredits.trust_no_grant_just_before_an_outage`.
- **Cost.** During such an outage, the events that fire wait for its end, and `trigger_device_error` is raised.
