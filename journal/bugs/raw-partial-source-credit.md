# A link outage of a source with `trigger_types` overruns its front end

- **Found by:** a tester (model).
- **How it showed:** After an outage of 3.5 s at 30 kHz, about 14,000 events were incomplete. A source that answers every type had only dead time.
- **Cause:** `max_unread_fragments` was counted from a limit that includes the triggers which the source does not answer. The example's front end spends an entry on each of those too.
- **Fix:** It is counted from the fragments that were read, as the manual says.
- **Test:** `counts_unanswered_triggers_against_max_unread_fragments`.
- **Cost:** Less credit for such a source while one of its fragments is outstanding.
