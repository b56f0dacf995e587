# Readers took damage in the last ledger file for its end

- **Found by** a tester (model). Script: `reader_ends_silently_at_damaged_last_ledger_file`.
- **Showed as** half of a stopped run's events, and exit status 0.
- **Cause.** The intact prefix of the last file was the ledger, as after a torn write.
- **Fix.** A snapshot looks for intact entries behind the prefix, also in a file whose summary is damaged. If one is beyond the longest archive, every run that had not stopped before the damage, and every list of all runs, is an error. Earlier runs stay readable.
- **Rejected or left.** Failing to open the ledger would hide all earlier runs. Damage of only the very last entry cannot be told from a torn write, and the run then reads as not stopped if that entry was its stop.
- **Test.** Three tests of `MissingEvidenceTest`, one of them for a torn write.
- **Cost.** A scan of the bytes behind the prefix, of which there are normally none.
