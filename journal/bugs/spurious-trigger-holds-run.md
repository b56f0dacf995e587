# One spurious trigger of the only witness held a healthy run

- **Found by** a tester (model) who attacked [the fix of the frozen counter](frozen-counter-and-records.md): `spurious_trigger_of_only_witness_holds_run_for_ever`.
- **Showed as** a trigger that stayed held until the stop, which then counted an event that had never fired.
- **Cause.** "Every source" was also true of a single one, and the hold keeps the count from ever clearing the suspicion. I had meant one source only to mark.
- **Fix.** A hold needs two sources with three uncounted triggers each. A sole witness marks the blocks, and at the stop makes the count a lower bound without adding an event.
- **Tests.** `BlockWitnessRace.HoldNoTriggerForOneSpuriousTriggerOfEveryFrontEnd` and `InventNoEventForTheFragmentsOfASoleWitness`.
- **Cost.** With one such source, a frozen counter raises no alarm of its own. The hardware uses up its credit, and those fragments are saved raw.
