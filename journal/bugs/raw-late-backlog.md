# A late backlog is not saved at the end of a run

- **Found by:** a tester (model).
- **How it showed:** A readout restarted in a draining run, and its front end sent its backlog again over a lossy link. 300 to 400 fragments were in no event and in no raw batch.
- **Cause:** The readout saved no late fragment once the count was final, and reported the run as saved while its source still delivered.
- **Fix:** The manager tells it the end of the events that lack the source. Until the source has reached that event, the readout goes on saving. It gives up `manager.source_timeout` after the last new fragment, as it does for a pending event.
- **Not chosen:** A short quiet period at every stop. It would slow each healthy stop, and any length is too short for some link.
- **Test:** `SaveBacklogThatArrivesAfterLastOutcome`.
- **Cost:** If a readout's crash has lost the last fragments of a run for good, the stop takes up to `manager.source_timeout` longer.
