# Stray fragments took the space of an undecided event

- **Found by** a tester (model).
- **Showed as** a run that could neither continue nor stop, after a front end sent 15 MB/s without triggers to nearly full disks, while one kept event was in the selection.
- **Cause.** The space of undecided events was reserved against triggers and repairs, but not against raw batches. Those are pruned only after the open block, which waited for the event.
- **Fix.** A storage node applies the repairs' reserve to raw batches too. The fragments wait in their readout, which causes dead time.
- **Test.** `leave_space_of_undecided_events_free_of_raw_batches`.
- **Cost.** None while there is space. A flood that fills its readout's queue needs a mask, as before.
