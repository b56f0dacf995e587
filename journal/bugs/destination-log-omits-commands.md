# A destination's log omitted the commands between runs

- **Found by** a tester (model). Script: `destination_log_omits_commands_between_runs`.
- **Showed as** a mask that made run 2 incomplete, and was in neither run's log at the destination.
- **Cause.** The ledger lists such a command under the stopped run, whose `records/` were already written.
- **Fix.** The records of a run include the summary of the previous one, which is final by then. The log takes that if it has more entries than the run's own records.
- **Rejected or left.** Rewriting the earlier `records/` fails for a retired run, whose ledger files are gone, and for one that has moved to tape. Records that earlier builds wrote get no summary.
- **Test.** `test_list_a_command_between_runs_at_the_destination`.
- **Cost.** Two copies of a summary in each `records/`.
