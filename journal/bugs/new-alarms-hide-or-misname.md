# Alarms that are missing, or name no node or the wrong one

**Found by** a developer (model), by comparing each alarm with its documented condition. They have no script.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| `filter_mismatched` hid `menu_invalid` | They were alternatives | Both rise | `report_invalid_menu_beside_mismatched_filter` |
| `copies_unavailable` named no node | The nodes report only a count | It names all that are down or retired, among which the holders are | `name_nodes_that_may_hold_unavailable_copies` |
| All disks hung, and storage:0 got the dead time | The first hung disk was named | A disk is named only while another one works | `test_blocked_syncs_are_charged_to_storage`, which had demanded a node against the manual |
| All readouts answered 400 ms late, without `readout_lag` | A lag was relative to the other readouts | A filter also reports the response time of its fastest source, if that is over 100 ms | `test_lag_alarm_lasts_if_all_readouts_answer_equally_late` |

**Rejected.** A limit of 40 ms for the shared lag: a long round trip would reach it. 100 ms is the limit that late fragments already had.
Listing each source as late: that would enlarge every filter's status just when the network is full.

**Cost.** A network that delays every response by 100 ms raises `readout_lag` too, unless the filters are saturated. Its dead time is still `build`.
