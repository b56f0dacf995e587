# The last fragments after a link outage are lost

- **Found by:** a tester (model).
- **How it showed:** The link of a front end with an 8-bit counter returned for the last 3 triggers of a run. Those fragments were neither stored nor raw.
- **Cause:** A fragment whose number lacks periods of the counter was withheld until a later one showed the number. None came.
- **Fix:** If the last withheld fragment has the stamp of a known trigger, that trigger gives the numbers, and the events are complete. Otherwise a resync or the end of the run saves them raw.
- **Not chosen:** Numbering them from the last trigger whatever its stamp. That is wrong while a slow source is still sending its backlog.
- **Test:** `store_fragments_that_end_with_last_trigger` and `save_fragments_raw_if_no_stamp_shows_their_numbers`.
- **Cost:** None.
