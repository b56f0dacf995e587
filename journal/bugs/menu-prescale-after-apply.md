# A prescale after `apply` is lost for a configured menu

- **Found by** a tester (model). Script: `clients/prescale_after_apply_is_lost_for_configured_menu`.
- **Showed as** a next run with the prescale from before a confirmed `prescale`.
- **Cause.** `is_configured` stood for "`configure` has set the next menu in this run", but `apply` inherits that flag for ever.
- **Fix.** `MenuOrigin::configured_run` states that fact.
- **Rejected or left.** After `configure` and then `apply` in one run, a prescale is not inherited, as after `configure` alone.
- **Test.** `inherit_prescale_after_apply_of_a_menu_configured_before_the_run`.
- **Cost.** 4 bytes in each MenuRecord.
