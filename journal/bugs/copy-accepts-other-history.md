# `talvik copy` accepted another history of the run

- **Found by** a tester (model).
- **Showed as** a clean audit with the counts of a run as it had been before the cluster was restored from a backup.
- **Cause.** An existing copy was compared only by the run's start record.
- **Fix.** Every luminosity block of the copy must equal that of the cluster, as for a transfer.
- **Test.** `MissingEvidenceTest.refuse_the_copy_of_another_history_of_the_run`.
- **Cost.** Two reads of the run's index.
