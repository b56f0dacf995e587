# A record had its path and lacked the product

- **Found by** a tester (model). Script: `kept_verdict_stores_record_without_its_product`.
- **Showed as** 453 of 702 records without their product after one storage outage, and no flag. It was a regression of [the kept verdicts](second-selection-of-kept-event.md).
- **Cause.** The filter combined the paths of the first call with the products of the second.
- **Fix.** A kept verdict carries the CRC32C of its products. If the second call omits a path that keeps the event, and its products differ, the event is stored whole with `selection_error`.
  It keeps its paths, so the path counts stay right. So an unflagged event always has products that some call gave together with its paths.
- **Rejected or left.** Flagging each event whose paths differ would also flag a random zero-bias path without products. Flagging only reduced events would miss a stream that the transfer reduces.
  Without its paths, such an event would count against its filter, and a backlog of them would suspend healthy filters. The first fix put it only into the stream `errors`,
  which took 0.5% of a test's events out of their physics stream. It is now in both (`write_flagged_event_with_paths_to_their_streams_too`).
- **Test.** `KeptVerdictRace.FlagEventWhoseSecondSelectionLacksItsProduct` and `suspect_no_filter_for_flagged_events_with_an_earlier_verdict`. The simulator's check of each outcome expects the flag by the same rule.
- **Cost.** 4 bytes for each kept event on the manager's link, and a CRC of its products. A block with such an event is not good by default.
