# A broken connection to the manager cost histogram fills

- **Found by** a tester (model). Script: `filter_cut_from_manager_omits_histogram_fills`.
- **Showed as** 5 to 25 events missing from the histograms of a block.
- **Cause.** The manager sent each `WinningEvents` once, and the filter dropped those fills at their release.
- **Fix.** It keeps each message until the filter reports on a later assignment, and repeats the others on a new connection.
- **Rejected or left.** A run that stops before the filter returns still lacks them, and its histograms say so.
- **Test.** `RepeatWinsThatABrokenConnectionHasLost`.
- **Cost.** A few messages in memory for each filter.
