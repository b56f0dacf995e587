# Events get `selection_error` at the stop, and not 10 s after it

- **Found by** a tester (model), selections part, by reading.
- **Showed as** unselected events at once after `ctl stop`, if no filter had been able to run the menu for 10 s.
- **Cause.** The timeout counted from the selection's failure, also while the run was not draining.
- **Fix.** It counts only while the run drains.
- **Test.** `MenuControllerTest.store_unselected_events_only_10_s_after_the_stop`.
- **Cost.** Such a stop takes the documented 10 s.
