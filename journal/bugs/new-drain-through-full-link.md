# A backlog that drains through a full link can make fresh events late

**Fixed.** The backlog's minimum share exceeded the spare capacity; [outages.md](../outages.md#the-drain) has the cause. The test has its limit again.
The rest of this page describes the bug while it was open.

- **Found by** the farm simulator's `test_backlog_drains_behind_fresh_events_with_the_spare_capacity`, after an unrelated message had
  grown by 9 bytes. Each later commit moved the failure between its cases `filter_link` and `readout_link`.
- **Shows as** up to 30% late events in the 8 s after a stall, against the test's limit of 0.2%. It is older than the fixes of lost data;
  the test's one seed had hidden it. Failing seeds among 1 to 16:

| Build | `filter_link` | `readout_link` |
|---|--:|--:|
| 96d4b4e | 2 | 0 |
| 16932e2 | 3 | 2, both at the limit |
| e2e99a7 | 4 | 1 |
| 5f32b3b | 3 of 15 | 1 of 15 |
| 0fab92f4 | 5 | 1, with 37% late events |

Sixteen seeds cannot tell whether it has become more frequent.

- **Wrong guesses.** I suspected the new rules that put the oldest events first, and then a false detection of an overload. A trace of two
  failing runs showed that none of them was active. In `filter_link`, the backlog's window stayed near 200 events while nearly every fresh
  event was late, so the window's feedback seems not to see that delay. I did not find out why.
- **Test.** The limit and the seed are unchanged. For the two links, a miss of that one limit is now an expected failure. The dead time and the
  end of the drain are still required. A tester (model), trigger part, objected that this excused any late fraction, so it now
  ends at 0.35, just above the worst that 96d4b4e shows. A second reader (model) found that this still excused a regression in
  every seed, so one of four more seeds must now meet the limit. Remove that branch with the fix.
